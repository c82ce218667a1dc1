# Comparison with other tools

## Problem

The goals were 25 times xarray with Dask and twice a fused Numba loop, each at its best. **Both are
missed:** 21 times Dask with its second-best chunking, and 1.41 times Numba.

## Tuning the peers

Seconds for 32 days on 8 AVX2 cores, best of three:

| Peer | Variant | Seconds |
|---|---|---|
| Numba | lz4hc, chunks of 50 / 100 / 300 rows | 0.099 / 0.101 / 0.176 |
| Numba | 100 rows, lz4 / zstd | 0.108 / 0.197 |
| Dask, threads | Chunks of a quarter / 1 / 2 days | 1.76 / 1.15 / 0.91 |
| Dask, processes | The same | 2.60 / 1.42 / 1.05 |

Dask was still gaining at the largest chunks, so `--tune` now tries 4 days too; that is not measured.
The Numba loop sums rows first without branches, as `regrid` does. Its first timed runs were once 30
times slower, because one warm-up run had not reached every worker; each now compiles at start-up.

Uncompressed chunks are reported separately. They beat nearcut from the page cache, but take three
times the disk, and would be that much slower from it.

## Why a factor of 2 is out of reach here

Twice Numba is 21 GB/s on these cores. `scan` uses 2.5 to 2.6 GB per CPU second, against 2.9 for the
reader and the filters alone, so removing all other costs would only just reach it. No function takes
more than a sixth of a local profile. `peers` ran at 14.8 GB/s where `scan` ran at 17.9; that gap was
not profiled.

## Not built

| Candidate | Reason |
|---|---|
| Asynchronous direct reads | A cold scan already reads 1.05 to 1.3 times as fast as eight direct readers, on two virtual disks. |
| Sends without copies | A subset reaches a Python client at 2.9 GB/s, and one loopback connection carries 4.0. |
| The checksum fused with decoding | The checksum is 3% of the profile. |
| A faster start of the command | About 20 ms of CPU time on a busy host, with 57 shared libraries. It matters only below about 2 GB. |
