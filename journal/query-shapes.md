# Forms of the main job

## Problem

The main job read 2.4 to 3.1 GB per CPU second, but fine target grids, arithmetic and halos cost up to six times
as much. `./run bench shapes` now draws such queries. Seed 1 with four datasets was used for tuning.

**The first guess was wrong.** The known costs were kernels, so kernels were rewritten first. The first profile of drawn
queries then showed filters at a fifth of the nodes' time, and 2.4 bytes decompressed per selected byte: four variables
give tiles of about 400 x 400 cells, and nearly every drawn grid needs halos.

## Method

The host (AMD EPYC, family 25, no hardware counters) had a load of 15 to 70 on 8 cores. Elapsed times per stage varied
twofold. Builds of `filter_kernels_benchmark` therefore ran at once on one core, and their `perf` samples were compared.
Figures are milliseconds for the same work, before and after. Unchanged functions agree within about 15%.

## Regrid and time reduction

| Change | Function, ratio | AVX-512 | AVX2 | Kept |
|---|---|---|---|---|
| Groups of 8 targets, found by one vector test per 64; a byte store of validity; on AVX-512, one target per lane through permutations | Longitude sum, 1.25 | 307, 127 | 271, 224 | yes |
| The same | 2.5 | 73, 60 | 86, 77 | |
| The same | 5 | 36, 28 | 43, 38 | |
| Zero the output once per task instead of per row | `memset`, 1.25 | 42, 6 | 36, 7 | yes |
| Find occupied groups with masked vector loads | Row sums, 1.25 | 78, 52 | 73, 67 | yes |
| Round near integers by their mantissa bits: 3 instructions after the division instead of 7 | Longitude sum, 1.25 | 127, 105 | 224, 196 | yes |
| Blocks again instead of permutations of 3 to 5 vectors (commit dbf3746 has those), with the previous row | 2.5; 5 | 60, 64; 28, 25 | | yes |
| Cells with two taps load pairs instead of blocks | Longitude sum, 1.25; 0.6 | | 206, 142; 199, 130 | yes |
| A barrier that saves GCC's address arithmetic | Row sums, 5 | | 37, 36 | no |
| Accumulate only occupied groups of 8 cells | Mean, 1.25 | 120, 75 | 119, 109 | yes |
| Prefetch the accumulators two rows ahead | Mean, 1.25 | 75, 61 | 109, 78 | yes |
| Both, a loop of its own, and the running mean instead of a sum (20 instead of 28 bytes per cell, in partials too) | Deviation, 1.25 | 130, 66 | 104, 58 | yes |

All longitude kernels add in one order, so the choice between them changes no bit.

The row sums at a ratio of 5 did not change: 24 vector instructions per 40 cells. Integer dot products with weights in three
parts, table lookups for the weight sums, and interleaved sums and weights were counted, not built. Each saves at most a quarter of
one kernel, or 3% of the query. Rounding every mean to 46 bits would be cheaper still, but breaks the 1e-11 guarantee
for small values that are packed with a large offset.

## Expressions

| Change | Expression | AVX-512 | AVX2 |
|---|---|---|---|
| Chains of instructions run on 8 vectors in registers, and skip empty words | `a - b` in `derive` | 342, 118 | 392, 165 |
| The same | `abs(a - b - 285) < 12` | 689, 133 | 1033, 295 |
| The 8 vectors come from a list of occupied groups | `a - b` | 96, 85 | 170, 125 |
| The same | `abs(a - b - 285) < 12` | 115, 111 | 212, 182 |

Adding or multiplying by a constant is monotonic even when rounded, so `sst - 273.15 > 2` becomes an exact range test by the
search that already inverts packing. Keeping `sst - bias` packed as int32 was rejected: a later mask would see other roundings.

## Tiles

A target row now belongs to the tile of its first source row, since the codec must decode a chunk from its first row. Doing so along
longitude too raised the bytes sent at ratios of 40 to 85 by 1.7 to 2.7 times and saves nothing, so columns keep their middle tap.

730 days at 0.5 degrees, against ab8f75c, in two alternated runs. The new side includes partial decoding.

| Query | Decompressed over selected | CPU seconds | Change in the planner |
|---|---|---|---|
| Calendar-day anomaly, regrid | 16.0, 3.1 | 0.57, 0.43 | Windows of 64 steps |
| Monthly anomaly | 2.7, 2.0 | 0.13, 0.12 | Bisection spares whole chunks |
| `marine_heatwave` | 42.7, 10.0 | 3.39, 3.10 | The same. Percentiles were not optimized. |
| 90th percentile | 8.0, 5.0 | 0.46, 0.49 | The same |

Windows read the baseline once per year of output: 3 times the chunks for 2 years, 6 for 5. At 30 years the planner
goes back to small tiles, which touch each chunk 14 to 18 times.

## Not built

| Idea | Estimate |
|---|---|
| Numerators and denominators of straddling cells in partials | All partials of a result segment have one size. With 3 x 3 tiles, a ratio of 7 and 100 days, that is 1.5 MB per task, to save two thirds of the halos: about 10% net, and a loss at small ratios. It also fuses two filters. |
| Sharing row sums in a scan | Two queries of `mixed` have the same mask and resolution with a probability of 0.105. With 2.5 members per chunk, that saves a tenth of the regrid. |
| Tiles whose accumulators fit L2 | Each further tile fetches a row of halo chunks and has its own remote reads. |
| 16-bit counts; partials without a copy | Neither appears among the first 60 functions of the profile. |

## Result

`./run bench shapes --seed N --datasets 4 --baseline` with ab8f75c, on seeds not used for tuning. Each has 16 queries, and
takes the median of three alternated runs. The figures include format 2. Cells give the geometric mean and the range.

| Seed | Load | Speedup | CPU over roofline | Decompressed over selected |
|---|---|---|---|---|
| 2, before the decoder was tuned | 10 to 15 | 1.50 (1.11 to 2.28) | 1.73 (1.11 to 2.16) | 1.14 (1.06 to 1.23) |
| 3, commit 61d9e2c | 35 to 50 | 1.42 (1.07 to 2.37) | 1.86 (0.85 to 3.55) | 1.24 (1.07 to 1.44) |
| 4, commit 61d9e2c | 30 to 50 | 1.32 (1.03 to 1.85) | 2.57 (1.22 to 6.58) | 1.17 (1.07 to 1.47) |

No query is slower, but **the goals of 2x, of twice the roofline and of 10% for halos were missed.** The last column also
counts the rows and strips that the box's own edges cut. The roofline's rates are measured once per invocation, so changing
load moves its ratios. With `--seed 5 --cells 5e6`, where a query takes 10 to 30 ms, the speedup is 1.41 (1.05 to 2.09).

## What remains

With partial decoding, the kernels above are 13% of the nodes' time on seed 1, and planning 2 to 3%. Network threads take 22% and
read servers 12%, and halos still fetch and checksum whole chunks, about 2.4 times those of the box.
