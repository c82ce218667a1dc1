# Integer blocks, and frames without copies

## Problem

After [the fused path](fused-path.md), the sums of columns and the sums along longitude took 33 to 37% of a storage node's time. Queries
that read both layers ran at 0.65 to 0.84 of 0.2.0 (commit ddc321e), and 16 overlapping jobs with mixed masks at 0.68.

Unless stated, figures are from a Zen 4 virtual machine at a load of 60 to 170: CPU seconds of two storage nodes for monthly means of 91 cached,
generated days at 0.1 degrees. Both versions ran each query at the same moment, five to seven times, and their means were compared. Such
gains repeat within about 0.08, so small changes were judged by their shares of a profile.

## What each change gained

Gains are over 0.2.0, as sums of all runs; the first row has medians. "Flags" is `l2p_flags & 70 == 0` on a packed dataset of `shapes` at a ratio of 7.3, on the general path.

| State | Ratio 4 | Ratio 5 | Ratio 50 | No mask | `>= 3` | Area mean, no mask | Flags | Mixed masks |
|---|---|---|---|---|---|---|---|---|
| c78206f, not at the same moment | 1.41 | 1.22 | 1.28 | 0.59 to 0.76 | 0.58 to 0.63 | 0.85 | 0.71 | 0.68 (earlier) |
| No copies of frames; both layers in registers | 1.32 | 1.25 | 1.33 | 0.70 | 0.72 to 0.78 | 0.82 | | 0.80 to 0.90 |
| Integer blocks | 1.45 | 1.40 | 1.71 | 0.87 | 0.89 | | | |
| Rows of several targets per pass | 1.58 | 1.38 | 1.54 | 0.81 | 0.83 | | | |
| Both layers in one pass on the general path; no pass over equal values in most rows of an area mean | | | | | | 0.98 | 0.76 | 0.91 |
| Checksums at the read call; prefetched panels | | | 1.86 | 0.76 | | | 0.86 | |

`./run bench monthly-means --baseline` with the new seed 91, at d1fd2d7 on an idle 32-core machine, gave these GB per CPU second. Its nodes use all cores, the
versions alternate three times, and the answers are verified. **Every target is still missed.**

| Data, ratio, mask | Cold | 0.2.0 | Gain | Gain from the page cache | Target |
|---|---|---|---|---|---|
| Generated, 4, `>= 4` | 2.56, 3.03, 3.11 | 1.80, 1.86, 1.86 | **1.63** | 1.12 | 3 |
| Generated, 5, `>= 4` | 3.47, 3.36, 3.32 | 2.31, 2.23, 2.26 | **1.48** | 1.27 | 3 |
| Generated, 50, `>= 4` | 4.40, 4.40, 4.42 | 2.56, 2.46, 2.50 | **1.76** | 1.47 | 3 |
| Real, 4, `>= 4` | 8.53, 8.77, 9.38 | 3.93, 3.98, 3.87 | **2.23** | 1.91 | 4 |
| Generated, 4, `>= 3` | 1.81, 1.97, 2.03 | 1.78, 1.83, 1.86 | 1.08 | **0.84** | 0.9 |
| Generated, 5, `>= 3` | 2.06, 2.02, 2.07 | 2.18, 2.22, 2.18 | 0.95 | **0.79** | 0.9 |
| Generated, 50, `>= 3` | 2.24, 2.39, 2.25 | 2.44, 2.43, 2.34 | 0.93 | **0.80** | 0.9 |

The cold gains are no higher than [the earlier ones](direct-reads.md) of 1.6, 1.7 and 2.5, which had two worker threads per node. c78206f was not run with all cores,
so only the first table compares with it. The cached gains are lower than there. That was not profiled; 32 read-ahead buffers exceed the L3 cache, which is the first thing to check.

`shapes --seed 91 --datasets 3` on the busy machine gave a geometric mean of **1.08** for 12 queries (target 2), of which two were below 0.9: 0.70 and 0.84. Each takes
only 0.1 to 0.3 CPU seconds, so single figures are noisy. `peers` was not run again.

Four fuzzers ran for four minutes each under the address and undefined-behaviour sanitizers without a find: the blocks on all instruction sets (46,000 inputs), the band
(57,000), the codec (51,000) and shards (507,000). On a cluster, 120 random boxes, masks and ratios from 2 to 120 gave equal bits on the fused and the general path,
the missing cells of 0.2.0, and its means within 1.2e-15.

## Integer blocks

If each target column is a block of whole, equal source columns, the sum s and the count n of a block's valid cells in one row are exact integers.
Each source row then adds `fma(s, row weight, sum)` and `fma(n, row weight, weight)` per target cell, and no pass along longitude follows.

[The first integer sums](integer-regrid.md) were removed because the rounding noise within the box decided whether they applied. Now the dataset's whole
axis and the resolution decide, at 36,000 comparisons for a grid of 0.01 degrees. A weight may be off by 6e-12, which admits that grid from -180 to 180.
The sums need no coordinate, so a box across the seam has the same bits too.

The source writes up to ten masked rows into the L1 cache, and one kernel reads windows that start at a block. The general path writes the same rows,
so both paths have equal bits by construction. Eight blocks of k columns span k bytes of a bitmap, so every permutation and mask is a constant.
These are counts of 512-bit operations per 32 cells of a row, decoding included, from which the design was chosen:

| Design | Ratio 4 | 5 | 50 | Why not |
|---|---|---|---|---|
| float64, rows first | 25 | 30 | 20 | It remains for all other grids. |
| **Masked rows in the L1 cache** | 15 | 16 | 8 | |
| In registers, with the previous strip for blocks that straddle two | 16 | 19 | 16 | The general path and AVX2 would need a second design. |
| Strips transposed so that lanes are rows | 20 | 18 | 9 | Little gain at small ratios, and empty rows cannot be skipped. |
| Row weights rounded so that all products are exact, in any order | | | | They would have 33 bits at a ratio of 4: an error of 6e-11. |

The measured share fell less than these counts: from 37 to 32% of a smaller total at a ratio of 4, and from 37 to 29% at 50. A row of a tile has only 19 strips, so loop
exits, the transposed bitmap (2 points) and the cleared rows (1 to 2) count.

Centres on the target's edges, fractional ratios and float32 coordinates, as in the real GHRSST files, keep the float64 sums and gain nothing.

## Both layers

A strip with two layers, a mask other than its bitmap, or an edge of the box was first decoded into rows of the band. It now keeps the residuals
and the bitmap of each layer. **That only moved the time:** loading fell from 23 to 14% and the float64 sums rose from 14 to 25%, because the second
expansion competes for the same vector pipes. It pays with blocks, whose first stage is bound by its stores.

The layout of the layers was left as it is. The upper layer must decode alone, so two bitmaps and two expansions per row are inherent. Of a query without
a mask, the second expansion now takes about 4%, and the second bitmap and the six frames per chunk about 8%.

## Frames

A chunk now refers to its frames in the read-ahead buffer, and members of a shared scan borrow those references. A member with `>= 4` that borrows
from one with `>= 3` takes only the upper frames. A reader drops its references at each time step, and a member that is detached between two variables reads both again.

**The guess that two copies were 7% was wrong: 4 of those points were cache misses, which moved into the checksum** (1.6 to 6.0%). The buffer holds 1 to 2 MiB,
so a frame has left the L2 cache before its step. Verifying a series at its read call, and prefetching the next panel while one is decoded, recovered
about 1.6 points. An outlined loop for the packed groups gained 0.7.

## What stands in the way

Percent of the storage nodes' time for generated data with `quality_level >= 4`:

| Part | Ratio 4 | Ratio 50 |
|---|---|---|
| Linux kernel, of which the copy from the page cache | 22; 9 | 28; 11 |
| Checksums, bitmaps and unpacking, with their cache misses | 19 | 25 |
| Masked rows | 10 | 14 |
| Sums of blocks, and division | 17 | 12 |
| Time mean | 7 | Under 1 |
| Bookkeeping, partials and messages; no function above 1.6% | 25 | 21 |

No part exceeds a quarter, and the target needs about half of the whole. The largest remaining step is the prototype's order: all steps of one row of
chunks in turn. The read-ahead buffer and the accumulators would then stay in the L2 cache, and read calls would be three times as large, for an estimated
11 points on every grid. Shared scans, cached prefixes and loads from the disk all assume the order by time, and a halo would read each chunk twice.

| Not built | Reason |
|---|---|
| Fused masks on bit flags | With two layers and float64 sums, the fused path has 0.89 of 0.2.0 and the general path 0.84 to 0.92. The flags would be decoded either way. |
| One unpacked band for all members of a scan | Unpacking is 13% of the mixed load, which now runs at 0.91. Loads with more masks of other levels [lose more](../bugs/slower-overlapping-jobs.md). |
| Less storage | The 6 and 11% are mostly the upper bitmap, which [a shard needs to decode alone](shard-format-3.md#layers). |
| Less parity for small shards | Surviving the loss of two adjacent sectors takes three, whatever the code. |

## Memory

Of 111 random queries that 0.2.0 explains, three no longer fitted nodes of 128 MiB, because a reduction's tasks could take 32 MiB of a pool of 30. The limit is now 28.
Seven of the 73 that fitted nodes of 64 MiB still exceed that pool, by up to 1.1 MiB. Tasks declare 15% more on average, mostly for the read-ahead buffer,
which is counted beside the remote replies because a failover holds both. Dividing tasks above 8 instead of 10 MiB doubled the tasks of a monthly climatology at full size.
Doing so only in small jobs changed none of the seven. The buffer would have to be an optional reservation.

**That guess was wrong.** Of 150 other random queries on 70 days at 0.1 degrees, 0.2.0 fitted 118 into nodes of 64 MiB, and 13 of those were refused. An optional buffer, which was built, saved none.
0.2.0 had divided the tasks of short queries in time, which the canonical order forbids inside a segment.

| Target size of a query with few tasks | Refused, of those 118 | Fit, of 150 | Tasks; 0.2.0 has 1,022 |
|---|---|---|---|
| 10 MiB | 13 | 105 | 1,035 |
| 7 MiB | 8 | 120 | 1,176 |
| 6 MiB | 2 | 130 | 1,217 |
| **6 MiB, for chains that reduce time** | 2 | 123 | 1,138 |

The two that remain end with `reduce_space`, whose bits would change if its tile were divided.

## The size of the read-ahead

CPU seconds of two storage nodes of one thread for monthly means of 64 cached days, on a busy machine; means of 24 rounds in which the sizes alternated.

| Ratio, mask | A quarter | Half | 1.1 MB | Twice | Four times |
|---|---|---|---|---|---|
| 50, `>= 4` | 0.172 | 0.158 | 0.153 | 0.151 | 0.158 |
| 50, `>= 3` | 0.404 | 0.355 | 0.307 | 0.301 | 0.305 |
| 5, none | 0.357 | 0.337 | 0.304 | 0.289 | 0.291 |

A buffer that fits the L2 cache loses more in read calls than it gains, so the size stays. No size brings queries of both layers from 0.8 to 0.9 of 0.2.0. They read 72 or more series per tile, and the
kernel has over a third of their time. Only the order by rows of chunks would make the calls large and the buffer small at once; it was not built.

## Scans across versions

Readers compared version numbers, so queries on either side of an append shared nothing. The key of a scan now has only the dataset's uuid, and readers compare the generation
and the packings of each step. A generation in the key would have separated a whole run because of its last step.
