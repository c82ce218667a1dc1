# Detailed benchmarks of release 0.1.0

`docs/operations/performance.md` has one or two figures per benchmark. This entry keeps the breakdowns that it once had, from a
virtual machine with 32 AMD EPYC cores (Zen 3, AVX2) unless stated. Bold figures miss their target.

## Throughput

From the page cache, alternating with release 0.1.0. `mixed --main-only` ran twice on 8 cores, and `scan` three times on 32.

| Benchmark | Figure | Result | Release 0.1.0 |
|---|---|---|---|
| `mixed`: 40 large queries and 20 small ones per second | GB/s (target: 1.5 times 0.1.0) | **22.4, 22.8** | 22.5, 23.2 |
| | Small queries, p50 in ms | 13 | 16 |
| | Small queries, p99 in ms (target 100) | 34, 35 | 35, 40 |
| `scan`: one query of 5 GB through the command line | GB/s | 47.2 to 49.2 | 47.7 to 48.6 |
| | GB per CPU second | **2.22 to 2.33** | 2.35 to 2.43 |

On 32 cores, `mixed` reached 73 to 85 GB/s with release 0.1.0, with a p99 of 49 to 56 ms.

The p99 depends on the 1.5 threads per processor that `cluster up` starts, a default that was
chosen on this load. With release 0.1.0, `scan` reaches per core **73%** on 32 cores of its rate on 8
(target 80%): half of the command's time is start-up, planning, the last tasks and the output file.

Without `--main-only`, `mixed` continues on a cluster with TLS and 10 Gb/s links. With release 0.1.0:

| Phase | Figure | Target | 8 cores | 32 cores |
|---|---|---|---|---|
| The same load | `small_p99_ms` | at most 100 | 40 | 46 |
| One user with 20 concurrent queries, ten with 2 | `fairness_index` | at least 0.95 | 0.98 | 0.99 |
| | `heavy_user_over_others` | | 1.2 | 1.3 |
| The first load while a storage node is killed | `node_failure_small_p99_ms` | | 43 | 34 |
| All | `peak_memory_over_budget` | at most 1 | 0.20 | 0.32 |

## Links

In `./run bench client-link`, 40 users run one query each at a time over 1 Gb/s with a FIFO queue, on 256 MiB nodes.
Then three of them run 12, 6 and 3. The first four rows are from one invocation with `--seconds 12` and shards of format 1.
The others are of release 0.1.0, on 8 cores beside other benchmarks.

| Figure | Target | Result |
|---|---|---|
| `result_rate_over_link_rate` | at least 3 | 3.08. Results of the real samples compress 1.67 to 69 times, except two tiny ones. |
| `link_utilization` | at least 0.90 | 0.96 |
| `fairness_index` | at least 0.95 | 0.997 |
| Small queries, p99 in ms | at most 200 | 39 |
| `peak_memory_over_budget` | at most 1 | 0.45 to 0.48 |
| `storage_link_fairness_index`, behind a storage link of 400 Mb/s | | 0.68 to 0.93 over 20 s; 0.997 in one run with `--seconds 60`, since the early excess is repaid |

`./run bench large-result --gigabytes 50 --resolution 0.08` delivers one result over TLS and 10 Gb/s. In its only full run,
the command line wrote a verified file at **0.67** GB/s (target 2.5), and Python received less than 0.6 GB/s. That run
precedes the removal of a copy from the result path.

## Scheduling

All figures of this section are of release 0.1.0, on 8 cores beside other benchmarks.

### Shared scans

`./run bench shared-scan` runs 40 different main jobs on one 10 GB dataset, all at once and one after another.

| Figure | Target | Result |
|---|---|---|
| `decompressed_fraction` | at most 0.25 | 0.19 (0.19 to 0.20) |
| `throughput_over_single` | at least 1.5 | 1.73 (1.57 to 1.87) |
| GB/s of the concurrent queries | | 23.6 (23.4 to 27.8) |

### Overload

In `./run bench overload`, 300 users send 400 queries of 1 GB at once to 256 MiB nodes with 69 MB segments. A gateway is
killed after 2 s. Ranges cover four invocations.

| Figure | Target | Result |
|---|---|---|
| `peak_memory_over_budget` | at most 1 | 0.34 to 0.35 |
| `max_decision_seconds`, with the TLS handshake | at most 1 | 0.76 to 0.88 |
| `peak_running_count` | at least 40 | 60; 40 after the failure |
| `completed_count` | at least 240 | 355 to 360, all that were accepted |

### Stragglers

`./run bench straggler` sends 50,000 segments of 31 KB through regrid copies with 10%, 10% and 2% of a core.

| Figure | Definition | Target | Five invocations |
|---|---|---|---|
| `time_over_ideal` | The ideal time is the work over the sum of the copies' rates. Each of three rounds measures those from the query's tasks and from a query on each copy alone; the worst ratio counts. | at most 1.10 | 1.09, 1.10, **1.11, 1.17, 1.20** |
| `peak_buffered_over_short_query` | The sum of the nodes' peaks, over that for 5,000 segments | at most 1.10 | 1.02 to 1.04 (4.2 MB in all) |

### Placement

`./run bench placement` starts 40 queries at once, with 1 Gb/s between storage nodes of a quarter of a core and compute
nodes of two cores. `link_bytes_over_minimum` is 1.13 (target 1.25), and `auto_over_best_manual` 1.00 to 1.05
(target 1.10). These are seconds until the last query ends; the first two columns are medians of three alternating runs.

| Chain | Automatic | Best manual | Worst manual |
|---|---|---|---|
| Reducing 200:1 | 2.18 | 2.20, all on storage | 37.2, cut after `mask` |
| Expanding | 4.50 | 4.49, all on compute | 18.2, all on storage |
| CPU-heavy | 3.11 | 4.50, all on compute | 9.2, cut after `regrid` |
| Compression that falls halfway | 2.34 | 4.26, all on storage | 9.0, cut after `mask` |
| Reducing, with `--link-gigabits 10` | 1.89 | 2.41, all on compute | 5.5, cut after `mask` |

## Other limits

`./run bench limits`, with release 0.1.0 on 8 cores. The host withheld 148 s of CPU time in 279 s, except in the last
row, which is from a run with `--days 64`. The disk is virtual, and its host may cache it.

| Case | Target | Result |
|---|---|---|
| Cold scan, stored GB/s | 85% of the disk's rate | 3.5 (3.2 to 3.8) |
| The disk's rate: eight threads, direct reads of 4 MiB | | 2.4 (2.2 to 2.5) |
| Subset of 10 GB, the whole grid, to a NetCDF file | 1.25 GB/s in 256 MiB | **1.15** (0.70 to 1.42) in 44 MiB |
| The same with every edge inside a segment, 9.7 GB | | 1.42 (1.38 to 1.47) in 53 MiB |
| The whole grid as a Python stream, GB/s | | 2.37 (2.28 to 2.81) |
| Main job on one chunk over HTTP, idle cluster: p50, p99 in ms | p50 10 ms | **14.4**, 32 |
| The same with no CPU time withheld | p50 10 ms | 4.1, 6.7 |

## Roofline

`./run bench roofline` runs each stage alone. Rates are the main job's uncompressed input per core, with release 0.1.0.
The cluster's reader evaluates the quality mask on stored bit planes, whereas these benchmarks restore
and test bytes, so the bare loop understates the cluster's limit.

| Stage | One core busy | 8 cores busy | 32 cores busy |
|---|---|---|---|
| Copy from the page cache | 22 | 16 | 17 |
| CRC-32C | 64 | 49 | 47 |
| Decompression into rows | 8.4 | 6.1 | 5.9 |
| *The reader, which does these three* | 5.5 | 4.4 | 4.1 |
| `decode` | 56 | 52 | 31 |
| `mask` | 87 | 82 | 52 |
| `regrid` to 0.5 degrees | 14.2 | 13.6 | 7.8 |
| `reduce_time` | 175 | 149 | 81 |
| *The four filters* | 9.5 | 9.0 | 5.2 |
| Decompression and filters: the bare loop | 4.4 | 3.6 | 2.8 |
| *Reader and filters* | 3.5 | 2.9 | 2.3 |

From 8 to 32 cores, the filters lose 42% although their input is in the cache, while the copy from the page
cache loses nothing. The limit is therefore the cores, which are probably SMT threads, not memory bandwidth.

| Resource | GB/s |
|---|---|
| Memory reads on 1, 8 and 32 cores | 19, 55 and 110 |
| One loopback TCP connection | 3.0 to 3.9 |
| Direct disk reads | 1.8 to 1.9 |
| Writing and syncing files | 1.6 |

### Filters and storage alone

```sh
ninja -C build/release filter_kernels_benchmark && build/release/bin/filter_kernels_benchmark
ninja -C build/release storage_benchmark && build/release/bin/storage_benchmark --directory build
```

Both ran on busy 8-core AMD EPYC machines with ext4. The first program runs filters on 0.1-degree int16
temperature with an int8 quality level. These are its best rates on one Zen 5 core with release 0.1.0, in GB/s:

| Chain | AVX-512 | AVX2 |
|---|---|---|
| Mask, regrid to 0.5 degrees, time mean and count | 13.3 | 9.2 |
| The same with float32 temperature | 15.6 | 10.9 |
| Mask, regrid to 0.25 degrees, time mean and count | 6.2 | 5.3 |
| Mask, time mean and count | 12.6 | 9.2 |
| Mask, time standard deviation, minimum and maximum | 5.2 | 3.8 |

Without AVX2, the first chain runs at 0.6 GB/s. The second program writes synthetic data and scans it without filters.
Ranges cover three runs, and the last row is of release 0.1.0.

| Figure | Options | Result |
|---|---|---|
| Scan from the page cache: read, checksum, decompress `sst`, select quality levels | `--days 32` | 8.7 to 8.9 GB per CPU second |
| Generate, compress and commit | `--days 32` | 0.31 to 0.42 GB per CPU second |
| Compression ratio, headers included | `--days 32` | 5.32 |
| Commit segments of 2.4 KB, one run | `--resolution 1 --days 32 --segment-shape 16,5,10 --batch-size 256` | 2,860 per second |

## Operations

Unless stated, the figures are from one invocation with release 0.1.0, on 8 cores of the
benchmark machine while other benchmarks used the rest. Bold figures miss their goal.

`./run bench operations` times each operation beside its usual xarray + Dask + flox form and compares
the answers. It then measures growth, ingest and registered filters. It ran on 16 cores, where it takes 10 minutes;
`--parts`, `--operations` and `--sizes` shorten it.

The input is 1,461 days of int16 values in the page cache, on 4 storage and 3 compute nodes. An
operation whose output is as large as its input is followed by a reduction on both sides. A time is the
median of five runs, or of those that start within 2 s, so most peers run once on 2 GB.

| Figure | Goal | Result |
|---|---|---|
| Lowest speed-up on 2 GB | 5 | 5.2 |
| Lowest speed-up on 20 MB | 1 | 1.3 |
| Highest growth of the time per value | 1 | **1.12** |
| Peak memory of a node, MiB | 512 | 152 |

## Each operation

| Operation | 2 GB: seconds | 2 GB: speed-up | 20 MB: speed-up |
|---|---|---|---|
| `stride`, `levels` | 0.05, 0.11 | 13, 16 | 4.5, 13 |
| `point`, `points` | 0.03, 0.09 | 16, 20 | 3.8, 7.3 |
| `track` of 8,760 positions | 0.07 | 23 | 1.3 |
| `polygon` mean | 0.06 | 29 | 8.8 |
| `derive`, `convert_units`, flags, `gradient` | 0.35, 0.14, 0.16, 0.38 | 10, 24, 28, 22 | 6.6, 7.8, 11, 11 |
| Nearest and bilinear `regrid` | 0.08, 0.12 | 32, 32 | 6.7, 8.3 |
| Monthly means; with weights and coverage | 0.20, 0.15 | 19, 30 | 8.8, 13 |
| Monthly and daily climatology | 0.28, 0.53 | 23, 8.6 | 8.8, 8.0 |
| `trend`, `rolling_mean`, `anomaly` | 0.25, 0.62, 0.38 | 42, 18, 86 | 18, 16, 58 |
| Percentile, `marine_heatwave` | 1.16, 2.94 | 5.2, 30 | 2.2, 13 |
| Area, zonal and meridional mean | 0.15, 0.16, 0.13 | 15, 16, 18 | 8.1, 5.3, 8.1 |
| `histogram` | 0.24 | 82 | 10 |
| `difference`, `correlation` | 0.37, 0.53 | 13, 27 | 7.2, 17 |
| The chain of the Niño 3.4 index, on the whole grid | 0.38 | 12 | 7.9 |

The track's positions are packed, as the Python client sends them.
The percentile's peer uses flox, which on 20 MB is ten times faster than `DataArray.quantile` with NumPy.

## Growth

Growth is the time per value with ten times the days or nine times the cells, whichever is worse, over
that for 1,096 days of 120 x 240 cells. Fixed costs lower it.

| Operation | Base, seconds | Ten times the days | Nine times the cells | Growth |
|---|---|---|---|---|
| Monthly climatology | 0.015 | 0.17 | 0.11 | **1.12** |
| Percentile | 0.22 | 2.03 | 0.55 | 0.91 |
| `derive` | 0.028 | 0.11 | 0.22 | 0.84 |
| `marine_heatwave` | 0.16 | 1.17 | 1.15 | 0.81 |
| The other 24 | | | | 0.13 to 0.69 |

## Ingest

`./run bench operations --parts ingest` converts 128 daily 0.1-degree files (2.5 GB uncompressed, deflate level 4,
in the page cache) to compressed chunks of one shape. nearcut is 4.0 times as fast as the peer; the goal is 2.
These are medians of three runs on 16 cores:

| Program | Wall time | CPU time |
|---|---|---|
| `nearcut ingest` and the nodes, two synced replicas | 1.8 s | 15 s |
| xarray + Dask with 16 processes, one unsynced Zarr store | 7.4 s | 79 s |

`./run bench append` times 64 one-day appends on a 20 x 20 grid. The medians are 121, 120 and 139 ms for archives of
1, 30 and 300 years, because an append loads only the metadata of the last time steps, unless a
source repeats an earlier step. On a 0.5-degree grid, the storage nodes write 2.1 times the bytes that stay stored. Each
append also writes its headers and one metadata page, so the factor is larger if a step compresses to a few KB.

Corrections were measured with the present release, in one run on a busy 8-core machine. Replacing or inserting a day
writes the same shard bytes in 1 and in 30 years, and an insertion into 30 years also about 100 KB of metadata. After 100
corrections, the main job takes 1.04 times as long as on a fresh ingest from the page cache, and 0.89 times from disk.

## Registered filters

`./run bench operations --parts registered` compares whole queries on 2 GB, with the same filter
registered and built in. These are medians of 11 alternating runs on 8 cores of an idle machine:

| Query | Built in | Registered | Rate ratio | CPU seconds, built in and registered |
|---|---|---|---|---|
| `gradient`, then a time mean | 0.54 s | 0.69 s | **0.79** | 3.9, 4.8 |
| Time mean | 0.18 s | 0.29 s | **0.62** | 1.2, 2.0 |

The goal is 0.8. The sandbox adds about 0.8 ns of CPU time per cell, so the ratio rises with the filter's own work.

## Interfaces

`./run bench interfaces` reads a subset through each interface, and compares every value with the source file. It takes
the median of 20 requests of 40 KB and of 5 requests of 199 MB.

| Interface | Small, ms | With TLS | Large, MB/s | With TLS |
|---|---|---|---|---|
| `nearcut query` to NetCDF, with process start-up | 28 | 43 | 733 | 522 |
| The same to Zarr | 31 | 49 | 574 | 414 |
| curl, result stream to a file, with process start-up | 16 | 27 | 716 | 508 |
| Python `to_netcdf` | 14 | 15 | 509 | 499 |
| Python `to_zarr` | 19 | 20 | 375 | 335 |
| Python `to_xarray` | 8.0 | 9.1 | 1,483 | 633 |
| xarray backend | 3.5 | 4.4 | 1,729 | 657 |
| OPeNDAP in netCDF4-python | 5.4 | 6.2 | 302 | 253 |
| The same with `#fetch=disk` | 5.0 | 6.0 | 326 | 263 |
| The limit of netCDF4-python: the same responses, replayed from memory | 0.9 | | 369 | |

The slowest Python method, `to_zarr`, has **0.65** of the command line's rate (goal 0.70). OPeNDAP has 0.82 of its
client's limit, because the job ends before the response starts.

## Output formats

These are the client's median CPU times for `nearcut query --dataset g --variables sst`, after
`nearcut generate g --days 1 --resolution 0.05`, on a busy 8-core machine:

| Result | `.nc` | `.zarr` | `.csv` | `.png` |
|---|---|---|---|---|
| A box of 20,000 cells | 0.04 s | 0.04 s | 0.04 s | 0.08 s |
| All 25.9 million cells: 104 MB, or 1.0 GB as CSV | 0.13 s | 0.14 s | 3.0 s | 0.45 s |
