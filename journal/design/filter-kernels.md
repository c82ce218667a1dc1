# Filter kernels

## Problem

The chain decode, mask, regrid, time mean must run near the hardware limit as four separate filters,
with the same bits on every instruction set. The goal was 15 GB/s of int16 + int8 input per core,
which is 200 ps per cell. **The result is 13.3 GB/s, so the goal was missed by 11%.**

## Method

`filter_kernels_benchmark` runs one planned task (32 steps of a tile 600 cells wide, 0.1 to 0.5
degrees) on synthetic data, and excludes the source's copy of each buffer. The host is an AMD EPYC
(Zen 5) at about 3.1 GHz, with a load average of 5 to 12 on 8 virtual cores throughout.

Identical runs differed by 1.5x, probably through a busy sibling hyperthread, which thread CPU time
does not remove. The CPU time of the chain less that of its source was noisier still, as a difference of
two minima. So figures are minima of
each stage's elapsed time over at least 30 repetitions of a few milliseconds, with versions
alternated. They repeat within about 5%, and describe a core without contention.

## Roofline

Measured throughputs of 512-bit instructions, in cycles: add, multiply, int64 to float64 and aligned
load 0.5; int32 to float64 0.8; load across a cache line 1.1; store 1; move to a mask register 0.8 to
1; division 4. Reads from L2, where a buffer lives, reach 136 GB/s.

| Stage | Bound | Limit, ps per cell | Measured |
|---|---|---|---|
| decode | 3.2 padded bytes from L2 | 24 | 43 |
| mask | 1.07 bytes from L2 | 8 | 19 |
| regrid, sum over rows | 6 instructions per 8 cells, 1.6 cycles as a bare loop | 66 | about 93 |
| regrid, sum along longitude | 22 cycles of loads per 8 target cells | 35 | about 61 |
| reduce_time | 24 bytes of L2 traffic per target cell | 7 | 5 |
| Total | | 140 (21 GB/s) | 221 (13.3 GB/s in the best run) |

The limits ignore the skipping of empty words. The split of regrid's 154 ps comes from `perf`.

## Design

- Values stay packed. `decode` writes bitmaps, and `mask` combines bitmaps.
- `stored * scale + offset` is monotonic even when rounded, so a binary search over all float64
  turns a comparison with a constant into an exact range of stored values. A mask costs 19 ps
  this way; a mask with two arithmetic operations on unpacked values costs 680 ps.
- Regrid weights are separable. Source rows are summed into a target row as they arrive, on stored
  values, and the sum along longitude runs once per target row. The means keep the packing.
- A weighted mean of equal integers can miss that integer by a few ulp. With an offset that cancels
  the product, a field of exact zeros would become 1e-13. Means of integer columns within 2^-47 of an
  integer are therefore rounded to it.

## Attempts

Each row changes one thing. Times are ps per input cell of the named stage, before and after.

| Change | Stage | AVX-512 | AVX2 | Kept |
|---|---|---|---|---|
| Validity lanes from a table instead of mask registers or bit tests | regrid | 211, 197 | 376, 297 | yes |
| Widen int16 to int64 instead of int32 before converting | regrid | 197, 191 | | yes |
| Skip strips without a valid cell | regrid | 191, 197 | 295, 267 | yes |
| Longitude sum per row instead of per batch of 8 rows (below) | regrid | 197, 180 | 267, 229 | yes |
| The same at 0.25 degrees | regrid | 368, 444 | 530, 535 | yes |
| Strips of 64 instead of 32 cells | regrid | 181, 170 | | yes |
| With those strips, no skipping | regrid | 170, 188 | | no |
| Divide in a second loop, since `perf` showed half the time after the division | regrid | 180, 181 | | no |
| Software prefetch | regrid; decode | 170, 172; 47, 46 | | no |
| Omit the upper half of a block for at most 4 taps, at 0.25 degrees | regrid | 417, 389 | 550, 438 | yes |
| Move one addition to the FMA pipes as `x * 1 + sum` | regrid | 158, 174 | | no |
| Leave the means packed | regrid | 158, 154 | | yes, it is simpler |
| Buffers of 6,400 cells, which fit in L1, instead of 32,000 | all | 227, 275 | | no |
| Inline the accumulator update, and specialize it for sums alone (no regrid) | reduce_time | 235, 174 | 330, 244 | yes |
| `omp simd` on expression loops; at -O2, GCC 12 had left some scalar | arithmetic mask | 2009, 676 | 2975, 1528 | yes |
| Branch-free inline `log`, measured together with the previous row | mask with `log` | 12236, 2265 | 8822, 4470 | yes |

Two guesses were wrong. Mask registers looked free, but moving a byte into one costs as much as two
additions. Smaller buffers looked better, but the driver reads the clock (34 ns) twice per stage and
buffer, and target rows straddle buffers more often.

### The sum along longitude

The first version (commit fc13ef0) collected 8 target rows, transposed them, and summed with one row
per lane. Its 77 KB of sums crossed L2 three times. The present one loads 8 taps of one target cell
per vector and folds 8 such vectors into one. It needs an eighth of the memory and is 9% faster at a
ratio of 5, but 5% slower at a ratio of 2.5 on AVX-512, even with the variant for 4 taps.

### Not built

These are instruction counts, not measurements.

- Integer weights in three 15-bit parts with `vpmaddwd`: recombining the parts costs what the
  multiplications save, at 5 rows per target row.
- Weights rounded to 37 bits make FMA exact for int16. A bare loop took 1.36 instead of 1.61 cycles,
  about 10 ps, but the rounding uses most of the 1e-11 tolerance.
- Summing along longitude first, in integers, would halve regrid and pass the goal. It needs equal
  longitude weights, which float32 coordinates such as GHRSST's do not have, so it would mainly
  speed up synthetic data. Regrid was 20% of the nodes' CPU time in a profile of the main job on a
  local cluster, and all four filters about 30%.

## Determinism

- No sum is taken across lanes in an order that depends on their number. The longitude sum fixes one
  tree for 1, 4 and 8 lanes.
- `Min` and `Max` instructions treat signed zeros by operand order, so extremes use comparisons.
- libm differs between hosts, so sine, logarithm and the others are Taylor series of our own.
- Variance uses Welford's update and Chan's merge. Sums of squares lose the variance of a
  near-constant series, and Welford's algorithm gives exactly 0 for a constant one.

## Highway without its library

`perf` showed `hwy::platform::TimerResolution` in every run: loading libhwy 1.0.3 calibrates a timer.
`LD_PRELOAD=libhwy.so.1 true` takes 9 ms of CPU time, which every command of the CLI would pay.
Debian has no static build, so kernels use the headers only, and `base/simd_target.h` selects the
variant.

## Second round, on AVX2

An EPYC host without AVX-512 spent 18% of all CPU time under `mixed` in the sum over rows, and 8%
in range tests. The loop over 16 cells of one row had 24 vector instructions and about as many for
addresses and bits. The benchmark now reports medians of 301 repetitions. Times are ps per cell, from
alternating runs on a busy Zen 5; `mask` did not change and shows the noise.

| Change | Target | Before | After | Kept |
|---|---|---|---|---|
| One pass over up to 5 rows, with their pointers and weights in registers | AVX2 `regrid` (`mask`) | 354 (35), 537 (45) | 270 (30), 410 (37) | yes |
| The same, six pairs, as a multiple of `mask` | AVX-512 `regrid` | 8.0 to 9.2 | 7.3 to 9.1 | yes |
| Narrow two 16-bit masks with one instruction | AVX2 `decode` | 81, 111 | 47, 67 | yes |
| A fill value at the end of the range shrinks the range | | | not measured alone | yes |

Source buffers of a half and a fifth of the size were tried on the cluster, since the members of a
shared scan compete for L2. Copies and range tests fell from 17.3% of the workers' time to 15.3 and
13.8%, but the clock alone rose from 1.3 to 2.3 and 4.7%, and throughput fell. They were not kept.

An integer sum along longitude was counted again for AVX2: about 6.4 instead of 9.8 operations per
target cell and row at a ratio of 5, so about 10% of all CPU time, and nothing on float32 coordinates.
The third round built it.

## Third round: empty cells and integers

Timings on this host vary threefold with the load of the sibling hyperthread. Two builds were
therefore run at once on one core, and their `perf` samples compared. Unchanged functions agree
within 5 to 10% that way. Times are milliseconds for the same work.

After the mask, 35% of the synthetic cells are valid, and 5% of the real day's. The share of blocks of
five rows that hold any valid cell depends on their width:

| Width | 4 | 8 | 20 | 40 | 64 |
|---|---|---|---|---|---|
| Synthetic | 48% | 52% | 61% | 69% | 75% |
| Real | 8% | 9% | 12% | 14% | 17% |

| Change | Part of `regrid` | AVX2 | AVX-512 | Kept |
|---|---|---|---|---|
| Visit only occupied groups of 8 columns, through a bitmap and without a branch per group; FMA (one change) | Rows | 625, 500 | 379, 355 | yes |
| Visit only target groups that read an occupied group | Longitude | 313, 266 | 312, 252 | yes |
| Blocks of 4 taps with FMA, in 256-bit vectors on both | Longitude | 268, 270 | 284, 300 | yes, it is less code, and 15% faster at a ratio of 2.5 on AVX-512 |
| Divide in a second loop, again | Longitude | 275, 285 | 301, 320 | no |
| Sum int16 along longitude first, in integers (commit 94e673d), at a ratio of 5, two runs | All | 718, 748 and 962, 868 | 630, 567 | no |
| The same at a ratio of 20 | All | 472, 377 | 383, 387 | no |
| The same at a ratio of 2.5 | All | 1404, 1995 | 1175, 1147 | no |
| The same for `bilinear` | All | 1372, 1852 | 1414, 1975 | no |

Both guesses were too high. Skipping was expected to gain 45% and gained 12 to 18%: a row of 600 cells gives
loops of 10 to 40 iterations, and finding the groups takes a fifth of the time. The integer sum was
expected to halve `regrid`. Its loop has 62 instructions per 40 cells, because each row needs a
transposition and four conversions, and it can skip only groups of 40 columns.

FMA is exact on every instruction set, since the scalar code calls `std::fma`. That is slow on a
processor without FMA, which also lacks AVX2; it was not measured on one.

The scalar version of the integer sum gave wrong values while it summed `uint16 * int16` products in
int32, and right ones in float64. The cause was not found; GCC 12's vectorizer is a suspect.

## Masks on bit planes

On an AVX2 host, the quality level cost 12% of the main job after its decompression: 5.8% to restore
bytes from bit planes, 2.2% to copy them into rows, and about 4% for the range tests of `decode` and `mask`.
All that produced one bit per cell.

Three attempts to restore the bytes faster failed: exchanges by exclusive or (232, 278 ms), and
256-bit vectors without the input permutation, with stores in either order (151, 213 and 136, 185).

The reader now compares the bit planes with the bounds directly, and copies the resulting bitmap into
rows. In profiles of a local cluster with AVX-512, those steps fell from 0.34 to 0.11 of the time of
LZ4. The planner allows it where a range test is the only use of a one-byte variable. Tests of
single bits could work the same way, but constraints do not describe them.

## Arguments by reference

The function that divides a target row's source rows into passes took 1.6% of the main job. It copied its
80-byte argument five times, and each load of a member waited for the wider store. With references it takes 0.3%.
