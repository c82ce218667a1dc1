# Release 0.3.0 against 0.2.0 on one machine

## Method

The series below ran on an otherwise idle virtual machine with 32 AMD EPYC cores (Zen 3, AVX2). In each, ddc321e (0.2.0) alternated three times with the given commit, except for the features that it lacks.
The seeds had not been used before. Commands are `./run bench NAME --seed SEED`, with the cache off unless stated, and each benchmark verifies its answers. **Every run is listed,** in the order of the seeds.
Ratios are those of the medians. Bold figures miss their target, or are slower than 0.2.0.

| Series | Commit | Seeds |
|---|---|---|
| A | 1335913c | 8101 to 8103 |
| B | 7e5399f1 | 8201 to 8203 |
| C | dc26c11e | 8301 to 8303 |
| D | 6beee70b | 8401 to 8403 |

Only `scan`, `mixed` and D had the machine to themselves. **The others ran four at a time,** under `taskset` on 8 cores each unless stated, and so shared the memory bus, the physical disk and
presumably SMT siblings. In A, 0.3.0 had heavier neighbours than 0.2.0, because only its runs included Dask and CDO: Numba's own rate was a tenth lower beside them. B therefore repeated `interfaces`, `ingest` and `shared-scan`.

**During the third run of 0.3.0 in B, the host withheld 3,200 CPU seconds,** against 1 to 38 in the others. Its figures stand in parentheses and enter no ratio; most of its benchmarks hit the timeout of 320 s.

## Throughput (A)

| Figure | 0.2.0 | 0.3.0 | Ratio | Target |
|---|---|---|---|---|
| `scan`, GB/s | 61.8, 64.2, 60.8 | 71.8, 69.5, 68.6 | 1.12 | |
| GB per CPU second | 2.89, 3.00, 2.85 | 3.46, 3.43, 3.24 | **1.19** | 3 times |
| Stored GB read | 0.97 | 0.56 | 1.72 times fewer | 1.55 |
| `mixed --main-only`, GB/s | 96.1, 87.8, 90.0 | 68.5, 60.8, 73.8 | **0.76** | |
| CPU utilization | 0.93, 0.91, 0.92 | 0.92, 0.88, 0.92 | | |
| Small queries: median, ms | 13.0, 11.6, 12.5 | 12.1, 12.8, 12.3 | 0.98 | |
| Their p99, ms | 46, 47, 40 | 40, 43, 38 | 0.86 | 100 ms |
| Peak memory over the budget | 0.33, 0.34, 0.33 | 0.33, 0.36, 0.34 | | 1 |

[The slower overlapping jobs](../bugs/slower-overlapping-jobs.md) have their own entry. No query was refused. During the second run of 0.3.0, the host withheld 30 CPU seconds, against 3 to 7 in the others.

`shapes --baseline` alternates the two binaries itself, on 12 queries per seed, and compares the nodes' CPU time:

| Figure | 8101 | 8102 | 8103 | 8111 | 8112 | 8113 | Target |
|---|---|---|---|---|---|---|---|
| Speedup, geometric mean | **0.94** | **0.96** | **1.02** | **1.06** | **1.13** | **1.25** | 2 |
| Worst query | **0.73** | **0.78** | **0.68** | **0.80** | 0.90 | 0.92 | 0.9 |
| Best query | 1.40 | 1.29 | 1.61 | 1.62 | 1.65 | 2.09 | |
| CPU time over the roofline, geometric mean | 2.50 | 2.17 | 1.87 | 2.04 | 1.77 | 1.73 | |
| Its worst query | 3.86 | 2.78 | 4.31 | 3.03 | 3.10 | 2.35 | |
| Most decompressed bytes that halos add | 6% | 8% | 19% | 50% | 5% | 9% | |

The geometric mean of all 72 queries is **1.06,** and 19 are below 0.9.

## Other tools (A)

`peers --peers numba uncompressed_numba` and `peers --peers dask cdo`, without `--tune`. A speedup divides nearcut's median rate by the peer's best of three.

| Figure | 0.2.0 | 0.3.0 | Target |
|---|---|---|---|
| 8.7 GB: nearcut's median GB/s beside Numba | 23.9, 24.5, 23.3 | 24.0, 22.7, 26.2 | |
| Beside Dask and CDO | | 25.8, 25.6, 26.3 | |
| Numba on Blosc chunks: best GB/s | 12.9, 13.2, 12.2 | 11.1, 10.6, 12.8 | |
| Speedup over it | 1.84, 1.86, 1.91 | **2.16, 2.14, 2.05** | 4.5 |
| Over Numba on uncompressed chunks | 1.40, 1.36, 1.13 | 1.47, 1.41, 1.48 | |
| Over Dask (0.78, 0.81, 0.88 GB/s) | | **33.2, 31.7, 29.7** | 60 |
| Over CDO (0.38, 0.44, 0.46 GB/s) | | 68.0, 57.7, 57.6 | |
| One real day of 81 MB: nearcut's median GB/s beside Numba | 3.09, 3.31, 2.90 | **2.63, 2.44, 2.71** | |
| Beside Dask and CDO | | 3.11, 2.86, 3.22 | |
| Speedup over Numba on Blosc chunks | 0.64, 0.81, 0.86 | **0.50, 0.63, 0.74** | |
| Over Numba on uncompressed chunks | 0.86, 0.91, 0.67 | **0.47, 0.68, 0.59** | |
| Over Dask | | 9.4, 9.3, 8.5 | |
| Over CDO | | 65, 52, 56 | |

## Registered filters (A)

Rate over that of the built-in filter, or for Python over that of the C++ form. The driver's timeout ended the first run of 0.3.0 during its verification; it had logged 0.92 for the time mean, and 0.99 and 0.75 for Python.

| `registered-filters` | 0.2.0 | 0.3.0 | Target |
|---|---|---|---|
| Gradient | 0.84, 0.80, 0.85 | 0.86, 0.83 | 0.8 |
| Time mean | 0.81, 0.81, 0.84 | 0.90, **0.79** | 0.8 |
| 40 main jobs | 0.42, 0.45, 0.46 | **0.60, 0.63** | 0.8 |
| Their seconds: built in; registered | 3.3, 3.4, 3.5; 7.8, 7.7, 7.6 | **5.2, 4.8; 8.6, 7.7** | |
| Python: arithmetic; `exp` | | 1.08, 0.96; 0.70, 0.71 | 0.5 |

The ratio of the 40 jobs rose only because the built-in form became slower.

## Hard disks (B)

`archive --loads points overlapping regional --operation-limits 200`, on one machine. The data has seed 8201, and the queries each run's seed. The third run of 0.3.0 took 29 s in all, like the second, so it preceded the disturbance.

| Load | Figure | 0.2.0 | 0.3.0 | Ratio |
|---|---|---|---|---|
| `overlapping` | GB/s | 11.0, 10.9, 10.5 | 9.7, 12.7, 11.6 | 1.06 |
| | Stored GB needed | 7.72 | 4.48 | |
| | GB read from the disks | 7.9, 7.9, 8.2 | **8.9, 6.8, 7.4** | |
| | Disk requests | 4,826, 4,785, 5,312 | 5,270, 6,027, 5,965 | |
| | `disk_efficiency` | 0.97, 0.95, 0.92 | **0.49, 0.64, 0.59** | |
| | Median large query, s | 8.4, 8.2, 5.9 | **11.5, 9.6, 7.0** | **1.17** |
| | Slowest small query, ms | 118, 84, 53 | 47, 70, 82 | |
| `regional` | GB/s | 1.70, 1.73, 1.71 | 1.73, 1.74, 1.80 | 1.02 |
| | Stored GB needed | 4.9, 4.7, 4.7 | 2.8, 2.8, 2.7 | |
| | GB read from the disks | 5.1, 5.0, 4.9 | **4.3, 4.3, 3.8** | |
| | Disk requests | 5,540, 5,553, 5,281 | 6,179, 6,044, 5,717 | |
| | `disk_efficiency` | 0.94, 0.95, 0.95 | **0.55, 0.55, 0.58** | |
| | Median large query, s | 7.8, 7.0, 7.6 | 7.1, 6.9, 6.0 | 0.91 |
| | Slowest small query, ms | 47, 26, 54 | 47, 43, 41 | |
| `points` | Seconds: the median of 15, and their range | 0.30; 0.15 to 0.51 | 0.10; 0.01 to 0.17 | 0.33 |

**The smaller reads of format 3 gain nothing on these two loads.** `regional` sends 760 to 770 requests per second to disks that allow 800. The needed bytes are estimated from a job that keeps `quality_level >= 4`,
and so reads one layer. Jobs with another threshold also read the second layer or the quality, so `disk_efficiency` now understates the use of the disks. How much of the excess that explains was not measured.

## Sharing, faults, links and ingest (A and B)

| Benchmark | Figure | 0.2.0 | 0.3.0 | Ratio |
|---|---|---|---|---|
| `shared-scan`, A then B | Concurrent GB/s | 44.8, 39.5, 43.6, 31.6, 45.2, 34.8 | timeout, 20.7, 25.8, 24.1, 27.7, (timeout) | **0.60** |
| | Over the sequential rate | 2.22, 1.87, 1.93, 1.79, 2.26, 1.72 | 1.32, 1.33, 1.28, 1.31 | |
| | Fraction of the bytes that is decompressed | 0.21, 0.24, 0.23, 0.28, 0.24, 0.35 | 0.86, 0.84, 0.88, 0.85 | |
| `ingest`, A then B | GB/s | 0.90, 1.05, 1.11, 0.98, 0.78, 0.99 | 0.59, 0.67, 0.68, 0.71, 0.75, (timeout) | **0.69;** in B **0.75** |
| | Speedup over Dask | 5.2, 5.4, 5.6, 5.1, 4.1, 5.2 | 4.4, 3.9, 4.1, 3.8, 4.5 | |
| | The same in CPU time | 6.5, 6.3, 6.5, 6.0, 5.9, 5.9 | 4.6, 4.5, 4.5, 4.3, 4.5 | |
| `faults`, on 7 cores: the worst of 18 cases | Fraction of the input that is read again | 0.035, 0.043, 0.050 | 0.034, **0.057,** (timeout) | |
| | Seconds beyond what the surviving disks need | 1.99, 1.18, 1.33 | 1.35, **2.49** | |
| `client-link --seconds 10 --link-gigabits 1` | Result rate over link rate | 3.07, 3.06, 3.07 | 3.04, 3.04, (not started) | 0.99 |
| | Link utilization | 0.96, 0.96, 0.96 | 0.96, 0.96 | |
| | Fairness index | 0.999, 0.996, 0.999 | 0.996, 0.997 | |
| | p99 of small queries, ms | 34, 30, 32 | 41, 41 | **1.28** |
| `append --appends 32` | ms per append to 1 year | 155, 147, 154 | 149, 175, (timeout) | 1.05 |
| | To 30 years | 171, 170, 168 | 164, 188 | 1.04 |
| | To 300 years | 174, 171, 174 | 180, 200 | 1.09 |
| | ms to replace a day of 1; of 300 years | 177, 176, 169; 431, 464, 466 | 183, 249; 522, 526 | **1.23; 1.13** |
| | Main job's time after 100 corrections, over a fresh ingest: the worse of cached and cold | 1.02, 1.05, 1.04 | 0.99, 1.02 | |
| | Bytes written by 64 appends, over those that remain | 2.13, 2.13, 2.13 | 3.11, 3.08 | **1.45** |

Issue 37 asks for an ingest that is no slower: **missed.** Earlier rounds asked `faults` for at most 0.05 and 2 s, which one of two runs misses.
`append` failed in A, with ddc321e, because ingest refuses a step between daily means. Its values are now instantaneous, and B ran that script with both binaries.

## Small queries (B)

`interactive --rows knee downloads --first-rate 1400`, with 7 cores for the nodes and 2 for the clients. The runs with 0.2.0 failed in their verification, because they were given the Python package of 0.3.0.
[The earlier comparison](../design/overload.md#results), without neighbours, had a knee of 4,283 against 2,128. In the disturbed run, the first rate was already too high.

| Figure | 0.3.0 | Target |
|---|---|---|
| Knee, per second | **2,816, 2,449** | 3,600 |
| CPU ms per query there | 2.1, 2.5 | |
| Peak goodput, per second | 3,155, 3,231 | |
| Goodput at 2.5 times the knee, over the peak | 1.02, **0.87** | 0.9 |
| Seconds until the p99 is normal | 0.25, 0.5 | 2 |
| Three small queries beside 100 large downloads, over their idle time | 1.4 to 1.5, 1.3 to 1.9 | 2 |
| Beside 100 small downloads | 1.2 to 1.5, 1.2 to 1.6 | 2 |
| A large main job beside large; small downloads | **6.4, 6.9;** 1.3, 1.3 | |

## Interfaces (A, then B)

`interfaces`. Issue 33 asks that Python write files at 0.8 of the command line's rate: **missed,** at 0.39 without TLS and 0.6 to 0.7 with it. `to_netcdf` had half the rate of 0.2.0. D has the figures after the fix.

| 199 MB, MB/s | 0.2.0 | 0.3.0 | Ratio |
|---|---|---|---|
| Command line to NetCDF | 865, 803, 710, 825, 950, 905 | 608, 750, 800, 399, 778, (728) | **0.89** |
| Command line to Zarr | 789, 754, 749, 718, 861, 796 | 689, 762, 693, 463, 701, (621) | **0.90** |
| HTTP | 694, 709, 655, 684, 683, 697 | 745, 713, 743, 654, 626, (600) | 1.03 |
| Python's `to_netcdf` | 574, 500, 553, 578, 592, 618 | 250, 305, 289, 216, 294, (299) | **0.50** |
| Python's `to_zarr` | 391, 407, 373, 426, 449, 388 | 267, 269, 284, 221, 263, (244) | **0.67** |
| Python's `to_xarray` | 1521, 1436, 1480, 630, 1476, 1522 | 1312, 1411, 1487, 1400, 1355, (357) | 0.95 |
| xarray backend | 1591, 1626, 1462, 1585, 1588, 1639 | 1392, 1461, 1686, 1450, 1448, (452) | 0.91 |
| OPeNDAP | 314, 297, 292, 244, 328, 316 | 291, 308, 336, 309, 305, (163) | 1.01 |

| 199 MB over TLS, MB/s | 0.2.0 | 0.3.0 | Ratio |
|---|---|---|---|
| Command line to NetCDF | 503, 516, 477, 512, 527, 490 | 474, 466, 441, 518, 492, (237) | 0.93 |
| Command line to Zarr | 494, 508, 475, 504, 497, 464 | 453, 445, 454, 483, 449, (175) | 0.91 |
| HTTP | 464, 472, 445, 448, 446, 432 | 420, 411, 480, 482, 470, (244) | 1.05 |
| Python's `to_netcdf` | 521, 604, 545, 478, 503, 532 | 232, 207, 349, 296, 301, (101) | **0.56** |
| Python's `to_zarr` | 381, 409, 396, 320, 332, 365 | 273, 225, 314, 309, 316, (92) | **0.83** |
| Python's `to_xarray` | 679, 751, 695, 556, 593, 589 | 604, 593, 522, 630, 610, (277) | 0.95 |
| xarray backend | 695, 778, 652, 570, 694, 606 | 607, 586, 526, 680, 649, (401) | **0.90** |
| OPeNDAP | 240, 276, 247, 235, 230, 243 | 194, 217, 218, 236, 218, (162) | **0.90** |

| 40 kB, ms | 0.2.0 | 0.3.0 | Ratio |
|---|---|---|---|
| Command line to NetCDF | 19.3, 19.4, 20.7, 21.2, 17.8, 21.7 | 25.2, 23.3, 22.2, 26.1, 26, (25.3) | **1.26** |
| Command line to Zarr | 22.3, 21.2, 24, 26.5, 22.1, 28.6 | 30.7, 31.4, 26.7, 31.6, 32.7, (30.1) | **1.36** |
| HTTP | 12.2, 12.5, 11.9, 13.6, 12.2, 12.3 | 14.1, 12.1, 11.3, 13.5, 14.3, (13.5) | **1.10** |
| Python's `to_netcdf` | 12.3, 11.1, 12.1, 14.1, 10.8, 12.6 | 15, 13.9, 13.5, 16, 16.7, (16.2) | **1.23** |
| Python's `to_zarr` | 16.9, 16.6, 19.9, 18.5, 15.7, 18.9 | 20.5, 21.4, 20.9, 21.5, 21.2, (20.8) | **1.20** |
| Python's `to_xarray` | 6, 6, 6.1, 7.1, 6, 6.3 | 6.7, 5.6, 5.4, 6.4, 7, (6.6) | 1.06 |
| xarray backend | 4, 3.7, 4.2, 4.3, 3.4, 3.8 | 5.3, 4.5, 3.9, 4.6, 4.9, (4.6) | **1.18** |
| OPeNDAP | 3.7, 3.3, 4.2, 3.7, 3.2, 4.1 | 4.2, 3.5, 3, 4.4, 3.7, (3.8) | 1.00 |

| 40 kB over TLS, ms | 0.2.0 | 0.3.0 | Ratio |
|---|---|---|---|
| Command line to NetCDF | 33, 32, 29.7, 34.3, 32.4, 35 | 36.3, 35, 30.2, 40.1, 37, (106) | **1.11** |
| Command line to Zarr | 36.6, 35.6, 33.2, 38.4, 38.9, 41.8 | 38.5, 40.7, 30.9, 45.6, 40.6, (146) | 1.08 |
| HTTP | 25.1, 22.4, 22, 25.4, 23, 24.9 | 24.9, 22.9, 20.9, 26.2, 25, (57.4) | 1.04 |
| Python's `to_netcdf` | 11.7, 11.4, 10.2, 13.9, 11.5, 13.2 | 14.1, 13.5, 11.2, 15, 14.7, (55) | **1.22** |
| Python's `to_zarr` | 17.5, 18, 16.4, 19.9, 16.1, 18.4 | 18.5, 19.3, 17, 20.4, 18.7, (89.7) | 1.05 |
| Python's `to_xarray` | 6.6, 6.6, 6.8, 7.6, 6.6, 7.1 | 6.8, 6, 5.7, 6.9, 7.1, (18.8) | 1.01 |
| xarray backend | 4.4, 4.3, 4.3, 5.1, 4.2, 4.7 | 4.9, 4.8, 4.1, 5.2, 5, (15.6) | **1.13** |
| OPeNDAP | 3.7, 4.4, 4.1, 3.9, 4.2, 3.7 | 4.1, 4.4, 3.7, 4.3, 3.4, (12.4) | 1.02 |

## Files after the fix (D)

[Python now writes results below 1 GiB through the page cache](../bugs/medium-python-files.md). D ran only the four file writers of `interfaces`, on 8 cores without neighbours.
Python's `to_netcdf` still has only **0.63** of the command line's rate without TLS, and 0.81 with it.

| Interface | MB/s: 0.2.0 | 0.3.0 | Ratio | 40 kB, ms: 0.2.0 | 0.3.0 |
|---|---|---|---|---|---|
| Command line to NetCDF | 905, 1042, 861 | 951, 1053, 844 | 1.05 | 15.0, 17.3, 24.4 | 19.1, 18.7, 21.8 |
| Command line to Zarr | 910, 933, 846 | 860, 904, 773 | 0.95 | 16.6, 19.3, 28.4 | 21.4, 20.6, 27.1 |
| Python's `to_netcdf` | 677, 676, 561 | 602, 616, 532 | **0.89** | 8.8, 8.7, 13.1 | 11.6, 9.6, 12.1 |
| Python's `to_zarr` | 501, 527, 423 | 568, 560, 502 | 1.12 | 12.0, 12.9, 18.6 | 14.1, 13.7, 16.2 |
| With TLS: command line to NetCDF | 572, 592, 541 | 645, 509, 524 | 0.92 | 25.3, 27.0, 37.9 | 26.6, 26.8, 36.1 |
| Command line to Zarr | 527, 567, 516 | 564, 423, 454 | **0.86** | 28.2, 28.5, 38.5 | 29.1, 31.8, 42.3 |
| Python's `to_netcdf` | 551, 613, 543 | 424, 384, 427 | **0.77** | 9.2, 9.1, 13.9 | 9.3, 9.9, 15.1 |
| Python's `to_zarr` | 448, 458, 379 | 418, 365, 381 | **0.85** | 12.4, 13.0, 18.4 | 12.9, 13.0, 19.1 |

## Large results and the roofline (C)

In C, the host withheld 1 to 50 CPU seconds per run. `large-result` had different neighbours in the two releases, and the disk's own rate varied from 0.5 to 4.6 GB/s.

| `large-result --gigabytes 4` | 0.2.0 | 0.3.0 | Ratio |
|---|---|---|---|
| GB/s into a file | 1.07, 1.07, 0.85 | 1.17, 1.47, 1.24 | 1.16 |
| To the C++ client, without a disk | 1.26, 1.32, 1.34 | 1.18, 1.09, 0.98 | **0.83** |
| To Python | 0.86, 0.77, 0.92 | 1.00, 1.02, 0.94 | 1.16 |
| Peak MiB of the largest client | 165, 166, 165 | **340, 333, 335** | **2.0** |
| Seconds that a killed gateway adds | 0.9, -0.1, 1.1 | 1.4, 1.4, 1.0 | |

The benchmark prints only the maximum of the command line's and Python's memory. An earlier round's target for it was 256 MiB.

| `roofline` of 0.3.0, GB/s per core | One core busy | 8 cores |
|---|---|---|
| Reading | 8.0, 10.2, 10.6 | 8.1, 7.5, 9.2 |
| Filters | 9.4, 9.2, 9.4 | 8.9, 6.8, 8.9 |
| Both | 4.3, 4.8, 5.0 | 4.2, 3.6, 4.5 |

## Features of 0.3.0 (C)

| Benchmark | Figure | 0.3.0 | Target |
|---|---|---|---|
| `working-day --days 640 --node-memory 512MiB --host-mebibytes 560` | Overlap; exact repeats | 4.9, 3.9, 3.4; 29 to 30% | |
| | Main jobs per hour, cache off | 1.81, 1.59, 1.37 | |
| | Cache on | 1.93, 1.73, 1.55: **1.07 to 1.13** times | 2 times |
| | Median wait in s, off; on | 1.15, 1.00, 1.05; 0.52, 0.44, 0.48: **0.44 to 0.46** | A third |
| | p90 in s, off; on | 2.78, 2.46, 3.38; 2.85, 2.46, 3.37 | |
| | CPU seconds, off; on | 170, 158, 181; 145, 115, 148 | |
| | GB from the disks, off; on | 23.6, 21.1, 26.4; 16.6, 15.6, 20.8 | |
| | GB written to the store | 1.9, 1.7, 2.0 | |
| `busy-disks --days 768`, on the data of seed 8301 | The 40 jobs alone, over the disks' limit | 1.10, 1.21, 1.22 | 1.25 |
| | Maps: median; p99 in ms | 10, 12, 15; 55, 61, 96 | 250 |
| | Series | 21, 20, 21; 92, 90, 105 | 500 |
| | The newest days | 5, 24, 25; 37, **285, 204** | 100 |
| | The main jobs' worst loss | 6%, 9%, 3% | 15% |
| `zarr-endpoint --repeats 3` | `to_xarray`, MB/s | 1,285, 1,347, 1,192 | |
| | xarray with `chunks=None`, over that | 0.82, 0.80, 0.83 | 0.5 |
| | With Dask | 0.50, 0.55, 0.52 | 0.5 |
| | At the URL of a replaced result | **0.49, 0.49, 0.48** | 0.5 |
| `tiles --days 2 --tiles 30` | Seconds of a cold global view | 0.79, 0.67; 0.71, 0.68; 0.65, 0.60 | 2 |
| | At a second gateway | 0.33, 0.36; 0.33, 0.26; 0.31, 0.27 | |
| | Worst p99 in ms: a new tile; a repeated one | 39, 39, 39; 10, 8, 9 | 100 |
| `swaths --gigabytes 0.5` | Seconds for 132 million pixels | 0.36, 0.29, 0.29 | |
| | Speedup over pyresample; over NumPy with Dask | 32, 41, 34; 6.2, 7.6, 7.1 | 10 over pyresample |
| | Stored over NetCDF bytes; seconds of the ingest | 0.76; 5.8, 5.6, 5.6 | 1.2 |
| `native-grids --cells 2e8` | Polar: speedup over SciPy; CPU ns per cell | **0.60, 0.84, 0.45;** 31, 35, 30 | |
| | Tripolar | **0.40, 0.38, 0.47;** 42, 44, 43 | |
| | Seconds of CDO's weights, which SciPy's time excludes: polar; tripolar | 0.51, 0.57, 0.43; 3.2, 3.1, 3.0 | |
| `operations --parts regions`: elapsed; CPU time over the union's scan | 0.1 degrees | 1.30, 1.47, **1.57;** 1.00, 1.13, 1.20 | 1.5 |
| | With each cell in four regions | **2.14, 2.21, 2.45; 1.87, 1.97, 2.17** | 1.5 |
| | 0.25 degrees | 1.36, 1.46, **1.62;** 1.23, 1.28, 1.42 | 1.5 |
| | With each cell in four regions | **2.25, 2.37, 2.62; 2.10, 2.19, 2.42** | 1.5 |

The newest days had a p99 of 21 to 31 ms [on 32 cores without neighbours](../design/small-reads.md). The two slow runs here reused the first run's cluster directory and had other
seeds; whether that, the 8 cores or the shared physical disk is the cause was not examined. `native-grids` and `swaths` also compared better with their peers [on 32 cores](../design/native-grids.md) and [larger inputs](../design/swaths.md).

`operations --parts studies`, with a target of 5 times tuned xarray. The large `nearest_matchups` is from B. [Two changes of small studies](analysis-studies.md#queries-of-one-or-two-tasks-and-the-planning-of-match-ups) have their own figures.

| Study | Small: seconds | Speedup | Ten times as large: seconds | Speedup |
|---|---|---|---|---|
| `eddy_kinetic_energy` | 0.140, 0.117, 0.135 | **4.0, 3.9, 3.1** | 0.551, 0.497, 0.523 | 7.2, 8.6, 8.1 |
| `heat_content` | 0.085, 0.062, 0.088 | **1.9, 2.5, 2.3** | 0.234, 0.165, 0.208 | **3.3, 3.7, 3.0** |
| `mixed_layer_depth` | 0.064, 0.080, 0.046 | **2.8, 2.5, 4.4** | 0.200, 0.206, 0.188 | **4.9, 4.3, 5.0** |
| `region_means` | 0.083, 0.057, 0.081 | 8.5, 11, 7.3 | 0.222, 0.210, 0.234 | 25, 26, 24 |
| `heatwave_intensity` | 0.177, 0.173, 0.169 | **2.6, 2.5, 2.6** | 0.782, 0.844, 0.820 | **3.6, 3.2, 4.0** |
| `heatwave_area` | 0.031, 0.025, 0.030 | **1.9, 3.2, 2.7** | 0.129, 0.108, 0.117 | **1.4, 1.4, 1.4** |
| `degree_heating_weeks` | 0.071, 0.058, 0.057 | **2.0, 2.7, 3.3** | 0.202, 0.180, 0.212 | **3.8, 3.9, 3.5** |
| `saved_climatology` | 0.160, 0.166, 0.327 | 7.5, 7.0, 3.7 | 0.475, 0.400, 0.495 | 28, 33, 28 |
| `shelf_mask` | 0.084, 0.085, 0.088 | 8.4, 8.2, 7.7 | 0.295, 0.303, 0.290 | 19, 20, 16 |
| `sea_level_correlation` | 0.103, 0.082, 0.190 | 6.5, 7.6, 3.2 | 0.298, 0.287, 0.279 | 17, 16, 15 |
| `nino_regression` | 0.183, 0.198, 0.229 | **5.5, 4.6, 4.6** | 0.916, 0.803, 0.901 | 13, 14, 13 |
| `nearest_matchups` | 0.084, 0.084, 0.088 | **2.0, 1.9, 2.0** | 0.636, 0.673 | **2.0, 2.9** |
| `window_matchups` | 0.096, 0.081, 0.084 | **3.5, 3.4, 3.6** | 0.797, 0.624, 0.615 | **4.6, 5.0, 5.4** |
| `python_peak_day` | 0.163, 0.120, 0.132 | **2.7, 3.2, 3.0** | 0.739, 0.677, 0.736 | 5.0, 5.6, 5.6 |

## Figures that left the manual

They were not measured with 0.3.0. Those of 0.1.0 are marked; the others are of 0.2.0.

| Benchmark | Figure |
|---|---|
| `archive` on four one-core machines; `repair` | 7.5 to 10.5 GB/s for `overlapping`, 1.6 for `regional`, and 1.7 during a repair |
| `mixed --compare-storage 32` | 32 storage nodes have 0.78 of the rate per CPU second of four |
| `mixed`, one user with 20 queries and ten with 2 | A fairness index of 0.99 |
| `tail-latency`, 11 faults, one unverified run | A worst p99 of 127 ms. Scans beside a storage node that is five times slower take 0.90 to 1.08 of the ideal time, and 1.29 with default segments and halos. |
| `straggler` | 1.08 to 1.10 of the ideal time |
| `large-result --gigabytes 50 --resolution 0.08`, 32 cores | 2.88 GB/s to the C++ client, 1.74 to Python, and 0.85 into a file on a disk of 1.69; 172 MiB in the client |
| `overload` (0.1.0) | Peak memory of 0.35 of the budget; the slowest admission took 0.88 s |
| `placement` | 1.00 to 1.11 of the best manual placement |
| `operations` (0.1.0) | 5.2 to 86 times xarray on 2 GB, and 1.3 to 58 on 20 MB; the time per value grows at most 1.12 times with ten times the input |
| `limits --days 96` | 1.36 GB/s for a subset to NetCDF; 2.0 ms for a query of one chunk |
| `roofline` (0.1.0), GB/s per core with 1, 8 and 32 busy | Reading 5.5, 4.4, 4.1; filters 9.5, 9.0, 5.2; both 3.5, 2.9, 2.3 |
| `filter_kernels_benchmark` (0.1.0), one Zen 5 core | 13.3 GB/s with AVX-512, 9.2 with AVX2, and 0.6 with neither |
