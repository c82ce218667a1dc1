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
[small-query-latency.md](small-query-latency.md) has the cause.

## Verifying benchmark answers

The NumPy reference needs minutes for the 515 distinct queries of `mixed`. Checking only sample
windows would miss a dropped tile, so the benchmarks use a Numba form of the same computation on the
whole of every answer. Timed clients keep a digest; each distinct query runs once more afterwards,
and that answer must match both the reference and every digest.

The reference reads its input from the cluster as plain subsets. A fault in the codec that altered
both paths alike would not show here; the tests that compare with source files and with zarr-python
cover that.
