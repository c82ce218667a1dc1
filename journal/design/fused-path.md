# The fused path, and one arithmetic for the regrid

[integer-blocks.md](integer-blocks.md) has since added integer sums, and removed the copies of frames.

## Problem

A profile of monthly means showed no part above 23%: the codec, bitmaps, regrid and bookkeeping each passed over every cell. A
prototype that summed from compressed bits was 3 to 6 times as fast as the product. It needed float64 coordinates, aligned
integer ratios and one chunk shape, and used 9e-12 of the allowed error of 1e-11.

The fused path has none of these restrictions, and **misses every speed target**. Gains are over 0.2.0 (commit ddc321e), and include format 3.

| Measure | Gain | Target | Conditions |
|---|---|---|---|
| Cold monthly means of real GHRSST, GB per CPU second of the storage nodes | 2.5 (10.2 against 4.1) | 4 | Busy machine, alternated three times |
| The same, generated | About 1.5 | 3 | Busy machine, the seed used for tuning, not alternated |
| Cached, generated, at ratios of 4, 5 and 50 | 1.3 to 1.6 | | Busy machine, the seed used for tuning |
| Cached with AVX2 | Real 1.6 to 2.1, generated 1.1 to 1.2 | | The same |
| `quality_level >= 3`, generated | **0.65** | | The same |
| `shapes`, geometric mean of 32 queries | 1.0; **9 below 0.9, the worst 0.65** | 2; none below 0.9 | Idle 32-core machine, new seeds, commit b34325c |
| `peers`, against Numba and Dask, not against 0.2.0 | 2.3 and 27, as in 0.2.0 | 4.5 and 60 | The same, one run on 8 cores; [profile](#why-peers-gained-so-little) |

`quality_level >= 3` reads two layers and the quality variable. Decoding takes 13 instead of 6.5 microseconds per chunk, and reading
and copying 13 instead of 5.5. Most slow queries of `shapes` mask by bit flags, which reads both layers on the general path.

Times below are microseconds per chunk of 30,000 generated cells, of which 34% pass the mask, at a ratio of 4. They come from a
Zen 4 virtual machine beside other builds, where a busy sibling hyperthread halves the rate of vector code. Variants were
therefore alternated in one process, or compared by their shares of a profile.

## The arithmetic

For each target row and source column, `fma(stored - zero, row weight, sum)` runs from top to bottom in float64, and the row
weights of the valid cells are added in the same order. A fixed tree then sums the columns of each target cell. A missing cell adds
zero, so chunks, panels, layers, boxes and buffers cannot change a bit. This was already the general path. It gives the bits of 0.2.0
wherever that did not use integers, and no weight is approximated.

Exact integer sums were the first guess. These are counts of 512-bit operations per 4 x 32 cells, not measurements:

| Option | Operations | Why not |
|---|---|---|
| **float64, rows first** | 64, and 33 along longitude | |
| The prototype's 16-bit moments | 48 in all | The weights of float32 coordinates vary by 4e-4 from row to row, which no parabola fits. Real GHRSST and MUR files have them. |
| Row weights in three parts of 13 bits, with `vpdpwssd` | 56, and 33 | Joining the parts costs what the products save. A thin overlap or a polar row would need a fourth part. |
| An exact sum and a float32 correction | About 50 | The error is 1e-10 of the spread of the values. |
| Integers along longitude first | 46 in all | It needs weights that are multiples of one unit. |

The last was [in 0.2.0](integer-regrid.md), for regular float64 axes and 5 to 30 taps, and commit 07f241b removed it. Whether it applied
depended on the rounding noise within the box, and so did the bits of a cell. It served neither float32 coordinates nor a
spacing of 0.01 degrees, whose noise reaches its tolerance. It is the largest remaining gain for regular grids of 0.05 degrees and
more, about a fifth of the node's time. It would have to be chosen from the dataset's whole axis.

One dependence on the box remains. A box across the seam of the longitudes shifts coordinates by 360, which rounds them. Its cells
also have other labels, and `match_target_cells` compares the weights themselves.

## The kernel

| Variant, from a frame to the sums of columns | Median |
|---|---|
| Decode into rows, skipping empty ones; transpose the bitmap; sum groups of 8 columns | 7.2 |
| Decode a strip into the L1 cache; sum groups of 8 columns | 7.2 |
| The same, summing 32 columns at once | 6.5 |
| Decode and sum in registers | 6.3 |
| **That, with the weights of four rows from a lookup** | 5.5 |

Of each, 0.6 is the bitmap and 1.0 the unpacking of residuals. Eleven forms of the inner loop, with tables, mask registers, and conversions
by instruction or by a shuffle into a mantissa, lay within 18 to 24 ns per 4 x 32 cells. The vector pipes bound them all.

**The order mattered more in the product.** The first version (commit ffc147a) summed strip by strip into the 25 target rows of a band.
Those 270 to 400 kB did not stay in the L2 cache, and generated data gained nothing over 0.2.0. Now the source unpacks the
residuals of a band, about 20 kB per chunk, and the regrid asks for one target row at a time. That alone gained nothing
measurable on generated data either, but it needs no memory per target row, and accepts every ratio. Clearing a row of sums then took
1.1 of 6.7. Clouds change little between rows, so only the strips that the next row does not overwrite are cleared.

AVX2 has too few registers for a strip. It decodes occupied strips first, and so does AVX-512 for two layers, for a mask that is
not the layer's bitmap, and at the edges of a box. Values that need a test, raw frames and cropped halos become such strips too, so
a task never changes its path.

On the same shards of format 3, the whole storage node gains from the fused path by itself, in GB per CPU second over that of 0.2.0:

| Monthly means, cached | General path | Fused |
|---|---|---|
| Real, ratio 4; 50 | 1.16; 1.12 | 1.99; 2.49 |
| Generated, ratio 4; 50 | 1.03; 1.06 | 1.35; 1.63 |

On shards of format 2, the first version gained 1.5 to 1.7 on real data and 0.95 to 1.15 on generated data.

### What failed

| Idea | Result |
|---|---|
| Listing the groups with a byte plane, to unpack all others without a branch | Unpacking took 1.4 to 1.7 instead of 1.1 |
| The sum along longitude with values and weights in one vector, and the division in a second loop | 3.1 against 3.0 |
| One loop for both layers of a strip, over a bitmap of rows instead of a branch per row | 21.0% of the profile against 21.8%. It was kept. |
| A cheaper update of the time mean | Within the noise |
| Another threshold for `rep movsb` in glibc | No gain: the copies wait for cache misses |

## Means of floats

Half of the benchmark `shapes` regrids float32 or derived values. A scalar pass that [kept their means in range](../bugs/n2-regrid-of-equal-floats.md)
took a quarter of all its CPU time. If rounding moves a mean out of the range of float32 values, it lies next to a float32, so it
is now rounded as a mean of integers is, by at most 4e-12. For float64, the bounds are vectors within the sums' passes.
Relative to the regrid of int16, that of float32 fell from 5.5 to 2.5, and that of float64 from 4.8 to 1.8.

## Shared scans

Members share reads, checksums and regridded rows, but each decodes for itself. With 16 overlapping main jobs on generated data,
the fused path and the general one, which shares decoded chunks, both gave 2.2 to 2.4 GB per CPU second. **0.2.0 gave 2.3 to 2.9.**
On real data, the fused path gave 9.2 to 9.6 against 7.2 to 8.1. Each of those jobs keeps `quality_level >= 3` with a probability of a fifth, and jobs with
different thresholds share no values.

At first, fused and general members [shared no reads](../bugs/fused-and-general-members-read-twice.md).

## What stands in the way

Percent of the storage nodes' time for cold monthly means at a ratio of 4:

| Part | Generated | Real |
|---|---|---|
| Bitmaps and unpacking | 10 | 7 |
| Sums of columns | 23 | 14 |
| Sums along longitude, and division | 13 | 9 |
| Time mean | 6 | 5 |
| Three copies of each frame, and its checksum | 14 | 10 |
| The rest of the Linux kernel: page cache, block layer, TCP, wake-ups | 17 | 25 |
| Bookkeeping per chunk and row, partials and results, clocks (2), `memset` (1 to 3) | 17 | 30 |

The first four rows of generated data alone take as long as the target of three times allows for everything. The prototype itself, on
this machine and format 2, had only 2.05 times the rate of 0.2.0. On real data no function exceeds 13%. Two of the three copies could go if the reader
delivered frames from its read-ahead buffer.

## Why `peers` gained so little

Its dataset has layers and its query takes the fused path: it reads 420 instead of 724 MB, and `decode` and `mask` do no work.
**The layers gain 1.4, but the fused path only makes up for the integer regrid that it replaced.** The grid of `peers`, from 0.1 to
0.5 degrees on float64 axes, is one that 0.2.0 summed in integers. The regrid took 7.4 microseconds per chunk then, and takes 9.3 now,
with the last step of decoding. Two gains of 1.4 could not have multiplied anyway, because both remove the same pass of the mask.

All figures here are for 192 days of its dataset with seed 1, from the page cache, on 8 cores of a Zen 4 machine at a load of 20 to 90.
The commit is d1f1043. These are the storage nodes' CPU seconds, as medians of five runs in each of three alternated series:

| Query | 0.2.0 | Now | Gain |
|---|---|---|---|
| That of `peers` | 1.15, 1.07, 1.11 | 0.86, 0.86, 0.88 | 1.28; 1.19 to 1.33 in four other series |
| The same on a dataset without layers | The same | 1.20, 1.14, 1.23 | **0.93** |
| `quality_level >= 3`, one series | 1.16 | 1.44 | 0.81 |
| No mask, one series | 0.90 | 1.27 | **0.71** |
| No mask and no regrid, 60 S to 60 N, one series | 1.06 | 1.27 | 0.84 |

The elapsed time gained 1.0 to 1.26 in those seven series, which a single run against Numba may not resolve. The
storage nodes use 93% of all CPU time, the 54 tasks need no hedge, and in two profiles the last node finished 0.003 and 0.02 s after the median one.
A query of one day takes 34 ms as before, half of it outside the job. The share of idle cores was not measured, because others used them too.

| Part | 0.2.0, percent of 26.7 microseconds per chunk | Now, of 20.8 | What would remove it |
|---|---|---|---|
| Sums of columns | 25 | 28.5 | Integers along longitude first, chosen from the dataset's whole axis. That changes bits. Estimated at 20 points with the next row. |
| Sums along longitude, and division | 2.6 | **16** | The same. With equal bits, only for aligned ratios of 4: the permutation that widens a strip's cells can order them by tap, so this sum needs no shuffle and no stored column. Not built. |
| Bitmaps and decoding | 19.5 | 13.7 | Another codec. Unpacking is 5 of it. |
| Mask | 7.7 | 0 | |
| Time mean | 3.7 | 4.4 | Nothing known |
| Copy from the page cache | 9.4 | 6.9 | Fewer stored bytes. `mmap` only moved these cache misses in the prototype. |
| `memmove` | 1.2 | 4.8 | 70% of it leaves the read-ahead buffer, and 23% enters the slot. `EncodedChunk` would have to hold one span per frame. The cache misses of the first would then move to the checksum. |
| Checksums | 2.8 | 2.2 | |
| The rest of the Linux kernel | 11.5 | 7.9 | Larger reads, which need more memory |
| Clocks | 2.2 | 1.1 | Timing only a sample of the buffers |
| Bookkeeping, partials and messages | 14.4 | 14.5 | No function of it exceeds 1% now. |

The target needs about half the time of 0.2.0, which is 13 microseconds. The first five rows alone take that long, so it is **out of reach with this arithmetic.**

These attempts were compared by their shares of alternated profiles, and none was kept:

| Attempt | Gain, in percent of the nodes' time |
|---|---|
| Inner loops of the decoder out of line, because GCC keeps their counters in memory within the flattened function | 0.7 with one layer, and about 1 with two. The spills vanished, but the time stayed at the vector instructions. |
| The division in a second loop, at a ratio of 5 | None |
| Prefetching the next series' frame from the read-ahead buffer; its own frame; the third next | 0.8; a loss; none |
| Segments of 200 x 1800 instead of 600 x 600 cells, to divide the costs per row by three | None |
| No subtraction in the conversion to float64, with wrong results, as a bound for any cheaper conversion | 3 |

With two layers, joining them takes 13% of the query without a mask, over half of that in two expansions and additions per row. On the general
path, with the masks of `shapes` that test bit flags, packed data gains 0.81 to 0.83 and float32 1.1 to 1.2; with `quality_level >= 4`, both gain 1.6.
The loss is spread over decoding, the copy from the read-ahead buffer, and the bookkeeping of six frames per chunk instead of one.
