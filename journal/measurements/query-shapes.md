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

## Result of the first round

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

## Second round: larger tiles

With AVX2, 20 tuning queries (seeds 1, 3 and 4) were only 1.17 times as fast as ab8f75c, and 6 were slower. Read servers took 11% of the
nodes' time, network threads 15%, and the tasks' own system calls 9%. A query of 200 ms made 270 `sendmsg` and 16,000 `preadv2` calls.
Four variables gave tiles one chunk wide, so a column of halo cells made a task read its whole neighbour.

The cause was the rule that sized a tile by the bytes of all variables. A halo's share depends on the tile's cells, and a query reads
only some variables. Gains below are in the nodes' CPU time, with AVX2 on the busy host. Two equal builds differed by up to 15% per query.

| Change | Gain alone | Kept |
|---|---|---|
| Tiles of 600 x 600 instead of about 400 x 400 | 1.03 | no |
| Tiles of 800 x 1200 | 1.38, but some queries had only 2 tasks | |
| About a million cells, and tasks divided from an estimated 25 ms on instead of 50 | 1.45, and 25% fewer stored bytes read | yes |
| The same for float32, with shards of up to 256 instead of 128 MiB | 1.15 on 4 queries (0.92 to 1.51) | yes |
| Bisection for duration cubes the added cost, so it cuts along time and not beside a column of chunks. Bands of 5 buffers cover a tile and its halo. | Not measured alone | yes |
| Huge pages for blocks of 2 MiB and more | Page faults 4.7% instead of 6.2% at ratios up to 2; most blocks are smaller | no: compaction can stall a fault |
| Expression operands loaded within each operator | `derive` 1.4 times slower: GCC kept the batch in memory | no |
| One tight loop per step of an expression, groups listed through a table, no finiteness test for bounded integers | `a - b` 1.5, `abs(a - b - 285) < 12` 1.08, relative to the regrid in the same run | yes |
| A final comparison and the invertible steps before it become one range test | Two loops instead of five; not timed alone | yes |

The costs of larger tiles:

- The ingest client held each compressed shard in one block. It now uploads from its staging pool, and its memory test no longer needs
  compressible data.
- A reader holds up to 0.15 MB of chunk records per open shard, and wider bands. Nodes of 64 MiB refused 4 of 5 queries that they ran with
  small tiles, so they need small segments.
- A short series lies on fewer nodes. `generate` therefore keeps its segments, which also leaves the workloads of `scan`, `mixed` and
  `archive` unchanged. Those benchmarks, and cold disks, were not measured with large tiles.
- Small queries do not pay: a point series of 64 days took 3.3 against 3.5 ms, and a regional map 5.9 against 8.0.

Read servers then took 2 to 4% of the time. Stored edge copies, checksums per strip, and straddling cells in partials were therefore not built. A halo
still reads and verifies whole chunks, and datasets that are already stored keep their tiles.

### Result

`./run bench shapes --seed N --datasets 4 --baseline` with ab8f75c. Four new seeds ran at once, each on 8 cores of an otherwise idle 32-core Zen 3
machine (AVX2). The figures include the faster decoder of [strip-codec.md](../design/strip-codec.md). Halos are now measured against an area mean of the same box.

| Seed | Speedup | CPU over roofline | Largest share of halos |
|---|---|---|---|
| 11 | 2.00 (1.04 to 3.17) | 1.97 (1.45 to 3.68) | 3.3% |
| 12 | 2.03 (1.08 to 2.96) | 1.63 (1.03 to 2.43) | 5.8% |
| 13 | 1.85 (1.27 to 3.40) | 2.04 (1.14 to 2.66) | 6.9% |
| 14 | 2.13 (1.11 to 3.66) | 2.10 (1.08 to 3.29) | 12.2% |

The 64 queries have a geometric mean of 1.998, and none is slower. **27 exceed twice their roofline**, and one, at a ratio of 57, exceeds 10% for halos.

## What remains

The smallest gains are at ratios below 2.5 on float32, where memory divides a tile into bands that each read a row of halo chunks. Over the tuning queries,
system calls of tasks, mostly `preadv2`, take 14%, network threads 13%, and page faults 4%. Reading small chunks ahead in time would save an estimated 3% for 1 MB per task.
