# Baseline

Commit `2017e8ebc301`, tagged `baseline`, is the first on which the main job matches the NumPy
reference and CDO on a real cluster and both benchmarks run. The workloads of `./run bench scan` and
of the first phase of `./run bench mixed` are fixed from this commit on.

Six runs on 8 cores of an otherwise idle AMD EPYC machine; 4 storage and 3 compute nodes of 512 MiB;
4.98 GB in 72 segments, Blosc LZ4 (1.69 GB stored), page cache:

| Figure | Runs |
|---|---|
| `scan` `gigabytes_per_cpu_second` (target 0.7) | 2.10, 2.17, 2.32, 2.34, 2.09, 2.32 |
| `scan` `gigabytes_per_second` | 15.7, 16.2, 17.5, 16.9, 15.5, 18.0 |
| `mixed` `gigabytes_per_second` | 11.7, 12.4, 11.8, 11.3, 12.4, 11.6 |
| `mixed` `small_p99_ms` | 69, 70, 65, 66, 68, 65 |
| `mixed` peak memory | 86 to 91 MB on storage nodes, 49 to 57 MB on compute nodes |

The baseline already has our own LZ4 codec and the packed-integer kernels, because they were written
while the cluster was being integrated. Their separate gains are in `chunk-codec.md` and
`filter-kernels.md`, and do not show in comparisons with this commit.

## Comparison on 32 cores

The baseline and commit `86698ba5decd` ran alternately on an otherwise idle virtual machine with 32 AMD
EPYC cores (family 25, model 1): `./run bench scan`, then the first phase of `./run bench mixed`. All runs
are listed. The later commit's third `mixed` run was not started, for lack of time.

| Figure | Baseline | `86698ba5decd` | Ratio of medians |
|---|---|---|---|
| `scan` `gigabytes_per_cpu_second` | 1.83, 1.86, 1.87 | 2.05, 2.11, 1.90 | 1.10 |
| `scan` `gigabytes_per_second` | 40.1, 39.8, 40.5 | 43.7, 45.0, 39.0 | 1.09 |
| `mixed` `gigabytes_per_second` | 45.0, 40.2, 40.7 | 60.6, 58.9 | 1.47 |
| `mixed` `small_p50_ms` | 36.5, 40.4, 36.9 | 19.4, 18.8 | 0.52 |
| `mixed` `small_p99_ms` | 128, 141, 137 | 81, 64 | 0.53 |
| `mixed` highest peak memory of a node, MB | 149, 149, 145 | 159, 162 | 1.07 |

The gain in `scan` `gigabytes_per_second` is uncertain: the third run was slower than every baseline run.

## Second comparison on 32 cores

The baseline and commit `75d5e9e71a4c` alternated on the same type of machine. To save time, each
invocation waited after its timed phase, with its cluster idle, and several then verified their answers
at once. Three `mixed` verifications took 167 s that way, longer than planned. A timeout ended the last
three before they printed their figures, so `mixed` again lacks three runs of each commit.

| Figure | Baseline | `75d5e9e71a4c` | Ratio of medians |
|---|---|---|---|
| `scan` `gigabytes_per_cpu_second` | 1.94, 1.92, 1.95 | 2.34, 2.43, 2.30 | 1.20 |
| `scan` `gigabytes_per_second` | 41.8, 41.2, 40.4 | 47.8, 49.2, 47.2 | 1.16 |
| `mixed` `gigabytes_per_second` | 48.1, 47.5 | 70.2 | 1.47 |
| `mixed` `small_p50_ms` | 31.7, 32.4 | 25.4 | 0.79 |
| `mixed` `small_p99_ms` | 129, 137 | 219 | 1.65 |

The p99 is three times that of `86698ba5decd`. That invocation also took 61 s to the end of its timed
phase, where the other five took 40 to 43 s. One run cannot separate a regression from a disturbed host.

A further call ran the baseline once and `62f1ba297ba7` three times, in that order. The host withheld
63 to 204 CPU seconds per run.

| `mixed` | Baseline | `62f1ba297ba7` |
|---|---|---|
| `gigabytes_per_second` | 36.8 | 66.2, 65.0, 64.1 |
| `small_p50_ms` | 47 | 32, 33, 29 |
| `small_p99_ms` | 193 | 237, 267, 241 |

So the p99 on 32 cores has regressed since `86698ba5decd`, while it is 30 to 42 ms on 8 cores.
[small-query-latency.md](../design/small-query-latency.md) has the cause.

## Verifying benchmark answers

The NumPy reference needs minutes for the 515 distinct queries of `mixed`. Checking only sample
windows would miss a dropped tile, so the benchmarks use a Numba form of the same computation on the
whole of every answer. Timed clients keep a digest; each distinct query runs once more afterwards,
and that answer must match both the reference and every digest.

The reference reads its input from the cluster as plain subsets. A fault in the codec that altered
both paths alike would not show here; the tests that compare with source files and with zarr-python
cover that.

## Third comparison on 32 cores

The baseline and commit `25bd592b733e` alternated three times on one machine of family 25, model 1. Each
invocation verified its answers before the next one started, and no query was refused.

| Figure | Baseline | `25bd592b733e` | Ratio of medians |
|---|---|---|---|
| `scan` `gigabytes_per_cpu_second` | 1.96, 1.95, 1.85 | 2.43, 2.30, 2.47 | 1.25 |
| `scan` `gigabytes_per_second` | 41.6, 41.3, 39.4 | 48.9, 46.6, 51.6 | 1.18 |
| `mixed` `gigabytes_per_second` | 45.6, 44.0, 42.3 | 84.0, 71.2, 72.0 | 1.64 |
| `mixed` `small_p50_ms` | 36.9, 37.0, 39.1 | 14.4, 16.3, 17.3 | 0.44 |
| `mixed` `small_p99_ms` | 160, 144, 155 | 53, 53, 49 | 0.34 |
| `mixed` `cpu_utilization` | | 0.92, 0.90, 0.90 | |
| `mixed` highest peak memory of a node, MB | 149, 151, 145 | 172, 172, 164 | 1.15 |
| CPU seconds that the host withheld during `mixed` | 3, 23, 14 | 4, 33, 31 | |

## Final runs

Commit `b6648b22dd12` ran on another machine of that type, in this order. The runs marked * ran side by side.
Steal time covers the whole machine. A first attempt ended in the build, because the kernel benchmark no longer compiled.

| Benchmark | Cores | Seconds; steal | Figures |
|---|---|---|---|
| `peers --seed 21` | 8 | 339; 0 | [peer-comparison.md](peer-comparison.md) |
| `scan` | 8 | 29; 0 | 16.8 GB/s, 2.39 GB per CPU second (20.3 and 2.85 at 75d5e9e, on another machine) |
| `mixed --main-only` | 8 | 76; 0 | 22.3 GB/s, p50 14.9 ms, p99 31.6 ms |
| `roofline` | 8 | 22; 0 | Per core: reader 4.38, filters 8.96, both 2.94; both on one core 3.49 |
| `scan` | 32 | 25; 0 | 47.3 GB/s, 2.31 GB per CPU second |
| `limits` | 8 | 279; 148 | **p50 14.4 ms**, p99 31.9; subset **0.70, 1.15**, 1.42 GB/s; unaligned 1.42, 1.47, 1.38; cold scan 145% of the disk |
| `roofline` | 32 | 27; 2 | Per core: reader 4.08, filters 5.23, both 2.29; both on one core 3.14 |
| `operations`* | 16 | 554; 96 | Lowest speed-ups 5.15 and 1.27; growth **1.12**; ingest 4.02; registered filters **0.74, 0.60** |
| `shared-scan`* | 8 | 127; 23 | Decompressed 0.204, 0.191, 0.195; throughput 1.73, 1.87, 1.57 |
| `append`* | 8 | 64; 41 | 121, 120 and 139 ms (71, 73 and 79 at 4566a44); write amplification 2.08 |
| `interfaces`* | 8 | 98; 18 | Python over CLI **0.65**: since 7d1a09e, the CLI to Zarr rose from 419 to 574 MB/s and Python from 370 to 375 |
| `mixed`* | 8 | 294; 78 | Loopback 14.3 GB/s, p99 77 ms; TLS 22.1, 40 ms; node killed 16.1, 43 ms; fairness 0.983 |
| `mixed` | 32 | 508; 80 | Loopback 66.7 GB/s, p99 59 ms; TLS 80.5, 46 ms; node killed 64.5, 34 ms; fairness 0.985 |
| `peers --peers numba dask --seed 22` | 8 | 166; 0 | [peer-comparison.md](peer-comparison.md) |
| `operations --parts registered` | 8 | 30; 0 | **0.79, 0.62** |
| `mixed --main-only` | 8 | 104; 152 | None: the deadline of the series ended it |

Throughput per core on 32 over 8 cores is **75%** for `mixed` and **70%** for `scan` on this machine. The third
comparison's medians would give 81% and 73%, but that compares different machines.

To separate steal time from a regression, `limits --days 64` then ran on 8 cores of a third machine, with no steal
time: p50 4.1 ms, p99 6.7 ms, and a cold scan at 136% of the disk. Its subsets of only 1.7 and 1.6 GB reached 1.07, 1.33
and 1.25 GB/s, and 1.24, 1.21 and 1.26 unaligned. A repeat of `interfaces` ended without figures at its timeout of 44 s,
with `NetCDF: I/O failure`, presumably from the interrupt.
