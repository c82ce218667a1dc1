# Runs of release 0.1.0

The manual gives each figure once and cites no commit. This entry has the commits of the figures that it attributes to
release 0.1.0 (ab8f75c), and the further runs that it omits. `git show ab8f75c:docs/PAGE.md` has the original text.

| Benchmark | Commits | Further runs and conditions |
|---|---|---|
| `mixed`, `scan`, `peers`, `limits` | b6648b2, 25bd592 | See below |
| `roofline`, `shared-scan`, `append` | b6648b2 | Only reading was shared, about 40% of a single query's CPU time. |
| `operations` | b6648b2 | The speed-up of `track` on 20 MB was 1.1 on an idle machine at fb7a143. Each node parses and plans its 280 kB. |
| `interfaces` | b6648b2 | `python_to_cli_rate_ratio` was 0.74 on a nearly idle 8-core Zen 5 machine at d4746db. |
| `faults` | Three runs at 25bd592, two at 66a7e51 | The host took 0.2 to 16% of the CPU time. A failed coordinator cost at most 1.45 s. |
| `straggler` | 25bd592, 66a7e51 | Task times gave 1.08 to 1.11, and 1.16 to 1.20 in the one run in which the host took over 1%. A query on each copy alone gave 0.84 to 1.18. |
| `placement`, `overload` | 25bd592, 66a7e51 | The host took up to 11% of the CPU time. |
| `client-link` | 25bd592, 66a7e51; fa05517 for `--seconds 60` | Behind the storage link, the first user got 2.1 to 4.0 shares and the least served 0.17 to 0.54; over 60 s, 1.2 and 0.89. |
| `catalog` | 25bd592 | |
| `many-nodes` | 66a7e51 | An earlier build refused small queries on a machine that lost half of its CPU time. |
| Separate machines | 66a7e51 for throughput and the power loss on 8 nodes; otherwise 89e66e0 and 9b5876d | |
| `simulation` | 25bd592; 75d5e9e for `full-load` on 1,000 nodes; 9b5876d for `scale-out`; 66a7e51 for the seeds | |

## Throughput

The last two columns are medians and ranges of three invocations of `scan` and `mixed --main-only` at commit
25bd592, alternating with the [`baseline` commit](baseline.md) on a second machine of that type.

| Benchmark | Figure | 8 cores | 32 cores | 32 cores, alternating | `baseline` |
|---|---|---|---|---|---|
| `mixed`: 40 large queries and 20 small ones per second | GB/s | 22.3 | 66.7 | 72.0 (71.2 to 84.0) | 44.0 (42.3 to 45.6) |
| | Small queries, p50 in ms | 15 | 19 | 16 (14 to 17) | 37 (37 to 39) |
| | Small queries, p99 in ms (target 100) | 32 | 59 | 53 (49 to 53) | 155 (144 to 160) |
| `scan`: one query of 5 GB through the command line | GB/s | 16.8 | 47.3 | 48.9 (46.6 to 51.6) | 41.3 (39.4 to 41.6) |
| | GB per CPU second | 2.39 | 2.31 | 2.43 (2.30 to 2.47) | 1.95 (1.85 to 1.96) |

The p99 depends on the 1.5 threads per processor that `cluster up` starts, a default that was
[chosen on this load](../design/small-query-latency.md). On 32 Zen 5 cores, the same load without verification
reached 114 to 119 GB/s in three runs of 15 s, with a p99 of 85, 95 and **102** ms.

Throughput per core on 32 cores should be 80% of that on 8:

- `mixed` reaches **75%**, with its cores 90% busy instead of 99%. The stages alone reach 78%, as the
  [roofline](release-0.1.0-benchmarks.md#roofline) shows.
- `scan` reaches **70%**, with its cores 64% busy instead of 88%. The cause is a fixed cost, not a hardware
  limit. In a profile of one 86 ms command on 32 Zen 5 cores, all cores were busy for about 42 ms. Loading the
  client's libraries and planning took 22 ms, and the last tasks and the output file about 20 ms.

Without `--main-only`, `mixed` continues on a cluster with TLS and 10 Gb/s links, which needs root. During
the run on 8 cores, other benchmarks used the remaining cores.

| Phase | Figure | Target | 8 cores | 32 cores |
|---|---|---|---|---|
| The same load | GB/s | | 22.1 | 80.5 |
| | `small_p99_ms` | at most 100 | 40 | 46 |
| One user with 20 concurrent queries, ten with 2 | `fairness_index` | at least 0.95 | 0.98 | 0.99 |
| | `heavy_user_over_others` | | 1.2 | 1.3 |
| The first load while a storage node is killed | `node_failure_small_p99_ms` | | 43 | 34 |
| All | `peak_memory_over_budget` | at most 1 | 0.20 | 0.32 |

## Other tools

`./run bench peers --seed 21` alternates the programs on 8 cores and 8.7 GB. A second invocation used
`--peers numba dask --seed 22`. nearcut runs from the start of the command to its output file; the Python tools
are already running. The compression ratio is 2.93, and 6.6% of the chunks are skipped. Each tool's codec,
chunking and scheduler come from [earlier tuning](peer-comparison.md), which `--tune` repeats.

| Program | GB/s | nearcut's speed-up | In the second invocation | Target | One day of GHRSST L3S (81 MB), GB/s |
|---|---|---|---|---|---|
| nearcut | 18.1 (16.6 to 19.8) | | | | 1.6 to 2.4 |
| xarray and Dask, threads, chunks of two days | 0.91 (0.84 to 0.99) | **19.9** | **20.2** | 25 | 0.33 to 0.36 |
| CDO, uncompressed NetCDF | 0.47 (0.46 to 0.51) | 38 | | | 0.05 |
| Fused Numba loop, Blosc lz4hc | 11.4 (10.9 to 11.4) | **1.59** | **1.64** | 2 | 3.2 to 3.8 |
| The same on uncompressed chunks | 20.1 (17.4 to 20.5) | 0.90 | | | 2.9 to 3.6 |

The cluster reaches **53%** and 71% of the [bare loop](release-0.1.0-benchmarks.md#roofline) (target 60%), which the two invocations measured
at 34 and 29 GB/s. On the real sample the whole command takes 33 to 50 ms, so fixed costs dominate and Numba is faster.

## Other limits

`./run bench limits` ran on 8 cores, with 148 s of steal time in 279 s. A repeat with `--days 64` had none,
and met the latency target; the subset of 10 GB was not repeated. The last column is from an older commit on another machine of the same type.

| Case | Target | Result | At 4f7ed30 |
|---|---|---|---|
| Cold scan, stored GB/s | 85% of the disk's rate | 3.5 (3.2 to 3.8) | 3.9 to 4.1 |
| The disk's rate: eight threads, direct reads of 4 MiB | | 2.4 (2.2 to 2.5) | 2.3 to 2.7 |
| Subset of 10 GB, the whole grid, to a NetCDF file | 1.25 GB/s in 256 MiB | **1.15** (0.70 to 1.42) in 44 MiB | 1.63 (1.43 to 1.69) |
| The same with every edge inside a segment, 9.7 GB | | 1.42 (1.38 to 1.47) in 53 MiB | |
| The whole grid as a Python stream, GB/s | | 2.37 (2.28 to 2.81) | 2.48 (2.42 to 2.54) |
| Main job on one chunk over HTTP, idle cluster: p50, p99 in ms | p50 10 ms | **14.4**, 32 | 3.9, 6.3 |
| The same in the repeat | p50 10 ms | 4.1, 6.7 | |

The disk is virtual, and its host may cache it; see [storage-format.md](../../docs/internals/storage-format.md#reading) for
read-ahead.
