# Studies with the built-in filters

`./run bench operations --parts studies regions`, with `"cache": false`, 4 storage and 3 compute nodes, and every answer compared.
Both sides were pinned to the same 8 cores of a 32-core machine with a load average of 25 to 60. **This is one run, on a busy machine:** each time is the
median of up to five repetitions. The peer reads uncompressed Zarr in chunks that suit the study, and has the faster of Dask's threads and processes. Most peers
are NumPy functions on blocks, since xarray has no method for the study.

| Study | Input at the large size | Small: seconds, peer, speedup | Ten times as large | Delivered over the answer's bytes |
|---|---|---|---|---|
| Cumulative heatwave intensity | 0.2 GB | 0.202, 0.429, **2.1** | 0.709, 2.633, **3.7** | 0.98 |
| Heatwave area from saved thresholds | 0.1 GB | 0.027, 0.076, **2.8** | 0.087, 0.128, **1.5** | 0.52 |
| Degree heating weeks | 0.1 GB | 0.045, 0.172, **3.8** | 0.200, 0.763, **3.8** | 1.00 |
| Eddy kinetic energy | 0.8 GB | 0.093, 0.427, **4.6** | 0.460, 3.695, 8.0 | 1.00 |
| Heat content to 700 m | 0.7 GB | 0.034, 0.084, **2.4** | 0.167, 0.541, **3.2** | 1.00 |
| Mixed layer depth | 1.0 GB | 0.031, 0.104, **3.4** | 0.160, 0.781, **4.9** | 1.00 |
| Means of 66 regions | 1.5 GB | 0.073, 0.565, 7.8 | 0.149, 3.991, 26.8 | 0.97 |

The target of 5 is missed where the figure is bold. The answer's bytes include its coordinates. Eddy kinetic energy first had 3.3 and 6.1, and delivered three times
its answer, because the gradient's components were outputs too.

| 2,000 regions, in scans of their union; 4 cores | Elapsed time | CPU time |
|---|---|---|
| 0.1 degrees, without overlap | **1.72** | 1.44 |
| 0.1 degrees, each cell in four regions | **2.82** | **2.56** |
| 0.25 degrees, without overlap | **2.63** | **1.91** |
| 0.25 degrees, each cell in four regions | **5.84** | **3.38** |

The target is 1.5. [Lags, levels and regions](../design/lags-levels-regions.md#regions) has the causes.

## All studies on an idle machine

One run of `./run bench operations --parts studies`, pinned to 8 cores of an idle 32-core machine, after the two kept changes below. Every listed answer was compared. A timeout of 400 s
ended the run before the last four studies of the large size. Two more runs of the small size differed by up to half (eddy kinetic energy: 3.3 and 4.1).

| Study | Small: seconds, peer, speedup | Ten times as large |
|---|---|---|
| Cumulative heatwave intensity | 0.202, 0.452, **2.2** | 0.783, 2.654, **3.4** |
| Heatwave area | 0.022, 0.069, **3.1** | 0.088, 0.130, **1.5** |
| Degree heating weeks | 0.054, 0.131, **2.4** | 0.189, 0.705, **3.7** |
| Eddy kinetic energy | 0.137, 0.383, **2.8** | 0.485, 3.015, 6.2 |
| Heat content | 0.046, 0.110, **2.4** | 0.173, 0.606, **3.5** |
| Mixed layer depth | 0.041, 0.131, **3.2** | 0.160, 0.862, 5.4 |
| Means of 66 regions | 0.074, 0.531, 7.1 | 0.192, 4.297, 22.4 |
| `saved_climatology` | 0.158, 1.050, 6.6 | 0.373, 11.206, 30.1 |
| `shelf_mask` | 0.094, 0.559, 6.0 | 0.299, 4.511, 15.1 |
| `sea_level_correlation` | 0.168, 0.526, **3.1** | 0.249, 4.331, 17.4 |
| `nino_regression` | 0.305, 0.662, **2.2** | Not reached |
| `nearest_matchups` | 0.090, 0.146, **1.6** | Not reached |
| `window_matchups` | 0.090, 0.273, **3.0** | Not reached |
| `python_peak_day` | 0.147, 0.373, **2.5** | Not reached |

## What was tried

No variant changed a bit of these results. **The kept changes were compared only on a busy machine;** the figures above show no gain over the first table.

| Change | Its own effect | Kept |
|---|---|---|
| Merges of moments prefetch their target | Large degree heating weeks: 1.34 to 1.43 CPU seconds instead of 1.61 to 1.77, in three alternating runs | Yes |
| `find_level` divides and stores levels only where a search ends | Its kernel has 19% of the profile instead of 23%; the total is within the noise | Yes |
| Prefetch the next day's thresholds; keep a window's totals in registers; reuse its rank | At most 3% of the profile together. The misses moved into the prefetches. | No |
| Below 8 tasks, divide tasks from 10 ms on | Idle, small size: heat content 27 and 37 ms instead of 45 and 46, with 8 tasks for 4. The plans of the heatwaves and degree heating weeks stay. | No: it affects all short queries, whose throughput was not measured |
| That below 7 tasks, at up to 44% more CPU time per division | Idle: heatwave intensity 150 ms instead of 174 to 240, for 0.64 to 0.78 CPU seconds instead of 0.41 to 0.49. Its speedup is then 3. | No |
| Below 8 tasks, at nearly any cost | Heatwave intensity has 16 tasks, reads 907 MB instead of 197, and is slower | No |

More tasks alone therefore reach 5 in none of the studies that were tried. Tiles smaller than a chunk each fetch the whole chunk.

## Queries of one or two tasks, and the planning of match-ups

Both changes are kept, and the results had equal bits. The figures are medians of four or five queries, in three alternating runs at a load average of 120 to 160.

| Change | Study | Tasks | Seconds | CPU seconds of all nodes |
|---|---|---|---|---|
| Below 3 tasks of over 50 ms, divide the result's rows or columns at up to 44% more CPU time per division (604aa301) | Small `nino_regression` | 1 to 4 | 0.23 to 0.28, then 0.22 to 0.24 | 0.21 to 0.23, then **0.35 to 0.42** |
| | Small heatwave intensity | 2 to 4 | 0.18 to 0.24, then 0.20 to 0.25 | 0.31 to 0.35, then **0.47 to 0.49** |
| Searches of cells and steps start where even spacing would put them; the memory estimate of JSON skips strings (f88c0886) | Large `nearest_matchups` | 29 | 0.81 to 1.11, then 0.73 to 0.82 | 1.33 to 1.81, then 1.23 to 1.29 |

**The first is a trade-off:** on a saturated machine it only costs. It changes no other plan of the small studies. With a limit of 4 tasks, the heatwaves had 8 tasks and took 0.8 CPU seconds.
It divides no time window, because that would change the bits of a registered reducer.

Commit 7e5399f1 then alternated three times with a build that reverts both changes, on 7 cores of [a 32-core machine that ran three other benchmarks](release-0.3.0-benchmarks.md#method), with seeds 8201 to 8203.
The host withheld most of the CPU time during the run in parentheses.

| Study | Seconds before | After | CPU seconds before | After |
|---|---|---|---|---|
| Small `nino_regression` | 0.46, 0.38, 0.38 | 0.22, 0.21, 0.22 | 0.51, 0.37, 0.40 | **0.76, 0.63, 0.87** |
| Small heatwave intensity | 0.27, 0.19, 0.17 | 0.17, 0.17, 0.17 | 0.55, 0.45, 0.32 | **0.66, 0.54, 0.60** |
| Small `nearest_matchups` | 0.093, 0.111, 0.096 | 0.089, 0.094, 0.105 | 0.15, 0.15, 0.12 | 0.13, 0.18, 0.10 |
| Large `nearest_matchups` | 0.68, 0.63, 0.70 | 0.64, 0.67, (1.39) | 2.01, 1.71, 1.98 | 1.83, 1.73, (3.08) |

604aa301 makes the regression 1.7 times as fast for 1.9 times the CPU time. Its gain for the heatwaves, and that of f88c0886, are within the range of the runs before.

## What stands in the way

| Study | Measurement |
|---|---|
| The small sizes | They have 1 to 7 tasks for 8 cores. The planner divides no task below 25 ms, or, from 3 tasks on, at a cost of more than 6% of CPU time. |
| Match-ups | A quarter of the gateway's time parses the 3.2 MB of JSON twice and writes it twice, one byte at a time. Each node then parses and plans again. |
| Heatwave intensity | 12 tasks, with a flat profile; see [the thresholds](../design/heatwave-thresholds.md). |
| Heatwave area | One task at both sizes: the dataset has one tile, which a spatial sum does not divide, and the 61 steps are fewer than the halo of 86. |
| Degree heating weeks | 1.17 CPU seconds for 47 million values. A window of 84 steps holds 1 kB per cell, and merging that state is a sixth of the time. |
| Heat content, mixed layer | The filter's kernel is about a quarter of the CPU time. The rest reads, sends and decodes float32 chunks, most of them between nodes, while the peer's are uncompressed and local. Placing a column's levels on the same nodes would remove the sending. |
