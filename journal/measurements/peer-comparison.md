# Comparison with other tools

## Problem

The goals were 25 times xarray with Dask and twice a fused Numba loop, each at its best. **Both are
missed: the final runs give 20 and 1.6.**

## Runs

GB/s in three rounds on 8 AVX2 cores and 8.7 GB, with nearcut's speed-up in parentheses:

| Commit | nearcut | Numba, lz4hc | Numba, uncompressed | Dask | CDO | Of the bare loop |
|---|---|---|---|---|---|---|
| 1ff2fcb | 14.4 to 15.1 | 10.4 to 10.5 (1.41) | 16.5 to 17.7 (0.87) | 0.69 (21), second-best chunks | | 55% |
| 6bd14c0 | 17.4 to 19.1 | 10.6 to 12.2 (1.57) | 18.1 to 20.3 (0.92) | | | 63% |
| 4566a44, `--tune --seed 7` | 16.9, 21.8, 22.4 | 5.8, 6.4, 6.7 (3.40) | 9.5, 10.8, 10.7 (2.04) | 0.85, 0.97, 0.90 (24.35) | 0.51, 0.50, 0.44 (43) | 79% |

At 6bd14c0 the command took 11 ms to start and 22 ms in all outside the query, and the cores were 11% idle.
At 4566a44 the reader evaluates the mask on bit planes and the bare loop does not, which raises the last column.

The 3.40 does not count, because both Numba peers ran at about 55% of their previous rates. Tuning ran
beside other benchmarks and chose 50 rows instead of 100, but the uncompressed peer has one variant and
slowed as much. No other benchmark ran during the timed rounds. The cause was not found, and a run with only
the Numba peers was not repeated. Against their rates at 6bd14c0, 21.8 GB/s would be 1.8 to 2.1 and
1.1 to 1.2 times, but that compares different machines.

## Tuning the peers

Seconds for 32 days on 8 AVX2 cores, best of three:

| Peer | Variant | Seconds |
|---|---|---|
| Numba | lz4hc, chunks of 50 / 100 / 300 rows | 0.099 / 0.101 / 0.176 |
| Numba | 100 rows, lz4 / zstd | 0.108 / 0.197 |
| Dask, threads | Chunks of a quarter / 1 / 2 days | 1.76 / 1.15 / 0.91 |
| Dask, processes | The same | 2.60 / 1.42 / 1.05 |

Dask was still gaining at the largest chunks, so `--tune` now tries 4 days too. At 4566a44, with the
`faults` and `interfaces` benchmarks on other cores:

| Peer | Variant | Seconds |
|---|---|---|
| Numba | lz4hc, chunks of 50 / 100 / 300 rows | 0.106 / 0.131 / 0.184 |
| Numba | 100 rows, lz4 / zstd / uncompressed | 0.124 / 0.216 / 0.216 |
| Dask, threads | Chunks of 1 / 2 / 4 days | 0.859 / 0.685 / 0.719 |
| Dask, processes | The same | 1.136 / 0.967 / 0.825 |
| CDO | | 1.529 |

The Numba loop sums rows first without branches, as `regrid` does. Its first timed runs were once 30
times slower, because one warm-up run had not reached every worker; each now compiles at start-up.

Uncompressed chunks are reported separately. They beat nearcut from the page cache, but take three
times the disk, and would be that much slower from it.

## Why a factor of 2 looked out of reach at 1ff2fcb

Twice Numba is 21 GB/s on these cores. `scan` uses 2.5 to 2.6 GB per CPU second, against 2.9 for the
reader and the filters alone, so removing all other costs would only just reach it. No function takes
more than a sixth of a local profile. `peers` ran at 14.8 GB/s where `scan` ran at 17.9; that gap was
not profiled.

## Other candidates

The checksum was not fused with decoding, since it is 3% of the profile. Asynchronous
[direct reads](../design/segment-reads.md) and sends without copies were built in commit 5dd835e, measured and removed.

## Repeat with only the Numba peers

At commit 62f1ba2 with seed 11, nearcut read 15.9, 17.3 and 17.8 GB/s, Numba 10.1, 11.2 and 10.7, and Numba on
uncompressed chunks 16.8, 16.6 and 18.1. The ratio of 1.62 is barely above the 1.57 from before masks ran on
bit planes, although profiles predicted 10%. The hosts differed, and the two commits were not timed alternately.

## Final runs

Commit b6648b2 on 8 Zen 3 cores of an otherwise idle machine, without `--tune`. Steal time was below 1 s.

| Seed, input | nearcut | Numba, lz4hc | Numba, uncompressed | Dask | CDO | Of the bare loop |
|---|---|---|---|---|---|---|
| 21 | 18.1, 16.6, 19.8 | 11.4, 10.9, 11.4 (1.59) | 20.1, 17.4, 20.5 (0.90) | 0.91, 0.84, 0.99 (19.9) | 0.47, 0.46, 0.51 (38) | 53% |
| 22 | 20.6, 20.7, 17.7 | 12.6, 13.2, 12.5 (1.64) | | 0.90, 1.05, 1.02 (20.2) | | 71% |
| 21, real sample | 1.6, 2.1, 2.4 | 3.2, 3.8, 3.4 | 2.9, 3.3, 3.6 | 0.33, 0.36, 0.33 | 0.05 each | |
| 22, real sample | 2.1, 2.4, 2.2 | 3.5, 3.5, 5.5 | | 0.39, 0.36, 0.36 | | |

The 24.4 of 4566a44 was not reproduced; the two commits were not timed alternately. The bare loop is measured
once, minutes before the rounds. It gave 34 and 29 GB/s, which explains half of the last column's spread.

## Why Numba was slower beside the other peers

The benchmark wrote every peer's files first and then ran the peers in turn. The input arrays, the uncompressed
chunks and CDO's files have 8.7 GB each, and three compressed copies about 3 GB each: 35 GB on a machine with 32 GiB.
Cyclic reads of slightly more than the page cache evict each file before its next use.

In a control group of 30 GiB, the processes' I/O counters confirmed it. In timed rounds 2 and 3, Numba read 2.5 and
2.4 GB of its 3 GB from the disk, and the uncompressed variant 8.1 of 8.7 GB. That run hit a timeout before it
printed rates, so the ratio of 3.2 itself was not reproduced.

Now one peer's files exist at a time, at most 21 GB with the rest. Each peer alternates with nearcut, and each ratio
is nearcut's median over the peer's best run. A whole default run of this version is still missing;
[regression-runs.md](regression-runs.md) has one with the Numba peers on 96 days.

A second possible cause applies only to `--tune`: Dask's process scheduler sets `MALLOC_TRIM_THRESHOLD_` in the
benchmark's environment, which later peers inherited. The environment is now restored. Its effect was not measured.
