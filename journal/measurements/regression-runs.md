# Commit 6f07657 against release 0.1.0

These benchmarks had not run on an idle machine since ab8f75c, so regressions could be hidden.
Commands are `./run bench NAME`. Regressions and misses are bold.

## Both commits

Two alternating pairs ran on 32 idle AMD EPYC cores; a third did not fit. Arrows lead from ab8f75c to 6f07657.

`interfaces` (84 s -> 124 s), large MB/s, both runs:

| | plain ab8f75c | plain main | TLS ab8f75c | TLS main |
|---|---|---|---|---|
| cli | 939, 865 | 734, 850 | 577, 556 | 520, 661 |
| cli_zarr | 703, 694 | **581, 664** | 496, 521 | 465, 528 |
| http | 787, 737 | 698, 753 | 509, 524 | **466, 495** |
| python_netcdf | 637, 623 | 617, 636 | 596, 583 | **474, 243** |
| python_zarr | 444, 412 | **347, 397** | 359, 393 | **279, 159** |
| python_xarray | 1604, 1552 | 1427, 1810 | 696, 737 | **519, 310** |
| xarray_backend | 1816, 1821 | 1559, 1880 | 718, 712 | **544, 318** |
| opendap | 351, 362 | **98, 108** | 278, 285 | **97, 101** |
| opendap_fetch_disk | 366, 362 | **107, 111** | 294, 316 | **98, 107** |
| opendap_replay (control) | 409, 414 | 370, 416 | | |

Small ms: cli 24.9, 27.6 -> **29.1, 28.3**; with TLS 34.6, 35.0 -> **39.5, 38.2**; cli_zarr 25.7, 28.7 -> **30.9, 32.3**, TLS 35.7, 35.4 ->
**40.9, 41.6**; xarray_backend 2.9, 3.4 -> **4.0, 3.7**, TLS 3.7, 3.7 -> **4.2, 3.9**; the others are equal or faster.

`limits --days 96` (67 s -> 78 s): subset to file 1.58, 1.45 -> 1.57, 1.52 GB/s; unaligned 1.35, 1.33 -> 1.25, 1.31;
Python stream 2.97, 2.77 -> 2.41, 3.91; unaligned 2.15, 2.61 -> 3.26, 2.23, but **2 of main's 12 streams ran at 0.48 GB/s** (ab8f75c's worst: 1.88);
small p50 3.6, 4.5 -> 4.7, 2.9 ms; cold_fraction_of_disk 1.20, 1.26 -> **0.81, 0.73** (stored GB/s 2.85, 3.52 -> 2.12, 2.02; a scan of only 0.2 s).

Phases (30 s; 4 storage + 3 compute nodes), wall s / CPU s:
- `nearcut ingest` of the `ingest` benchmark's 128 files (no Dask): 2.03-2.36 / 15.5-16.9 -> 1.86-2.09 / 13.0-14.3. GHRSST day 0.27 / 0.50 -> 0.21-0.24 / 0.43-0.46. No regression.
- generate 256 days: 2.8, 2.5 s -> 2.0, 2.3 s. No regression.
- MainJobReference of 256 days (8 Python threads streaming float64 subsets): 16.3, 13.4 s -> **18.1, 34.3 s**; node CPU 19.6, 17.4 -> 21.8, 38.3;
  client CPU 41, 32 -> 38, 71. So the extra time of `mixed` is in the subset reads. Guess, unconfirmed: `auto` compression turns on over loopback.

## Only 6f07657, on Zen 3

| Scenario, one run each | Cores | Seconds | Result |
|---|---|---|---|
| `large-result --gigabytes 25 --resolution 0.08` | 32, idle | Timeout at 220 | To a file **0.70 GB/s**; the same client without a disk 2.69; Python **0.36**. The run with a killed gateway did not finish. |
| `placement` | 8 | 291 | `auto_over_best_manual`: reducing 0.97, expanding **1.103**, CPU-heavy 1.00, changing 0.70 |
| `straggler` | 8 | 290 | `time_over_ideal` 1.114; concurrent rates 1.09 three times, solo rates 1.06 to 1.11; buffered bytes 1.01 times the short query's |
| `registered-filters` | 8 | 30 | Rate over the built-in filter's: gradient 0.87, time mean **0.62** |
| `faults` | 16 | Timeout at 102 | No summary. A partitioned coordinator cost 0.33 and 0.80 s, and under 0.1% of repeated reads. |
| `peers --days 96 --peers numba uncompressed_numba`, one peer at a time | 8 | 56 | nearcut 13.2 to 15.8 GB/s; **1.55** times Numba's best, 1.13 uncompressed; real sample **0.76** and **0.57** |
| `peers`, before and after that change, each in 30 GiB | 8 | Timeout at 370 | No rates |

Scenarios on 8 or 16 cores ran under `taskset`, beside others on the remaining cores. The timeouts were the driver's, and too short.
