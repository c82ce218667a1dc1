# Python wrote files of 199 MB at half the rate of 0.2.0

**Symptom.** In `interfaces` on 8 idle cores, `to_netcdf` ran at 216 to 294 MB/s against 578 to 618, and `to_zarr` at 221 to 263 against 388 to 449. No file was wrong.

**Cause.** From 128 MiB on, [eight threads](../design/partitions.md#files-from-python) wrote with `O_DIRECT`. The box starts inside a segment, so each buffer became several writes of about 230 kB,
a pattern that the command line [already avoids](../design/output-layout.md#boxes-that-start-inside-a-segment). NetCDF also read 35 to 50 MB back from the disk, and the threads added page faults and wakeups.
The guess that processes or partitions were started too early was wrong: this result has one connection.

**Fix.** A result below 1 GiB is written through the page cache, by the calling thread or by its receiver processes. Larger results are unchanged. The threshold is an estimate: 415 MB is the largest size measured.

## Measurements

**All ran on 32 cores at a load of 150 to 200, with a shared disk, so elapsed times are noisy.** Three alternating runs against one cluster, each the mean of two calls after a first.
The files before and after were byte-identical.

| Output | Package | Seconds | CPU seconds | Page faults | Waits |
|---|---|---|---|---|---|
| NetCDF | 0.2.0 | 1.34 to 2.43 | 0.66 to 0.74 | 70 to 300 | 910 to 940 |
| | Before | 2.02 to 2.84 | 0.83 to 0.88 | 15,200 to 18,500 | 3,370 to 3,520 |
| | **After** | 1.46 to 2.00 | 0.62 to 0.69 | 12 to 14 | 270 to 400 |
| Zarr | 0.2.0 | 1.38 to 1.92 | 0.59 to 0.71 | 120 to 170 | 1,060 to 1,260 |
| | Before | 1.55 to 3.09 | 0.70 to 0.91 | 8,100 to 11,800 | 2,710 to 3,150 |
| | **After** | 1.40 to 2.09 | 0.55 to 0.58 | 50 | 330 to 700 |

Each change by itself, in seconds, as the median of three alternating calls:

| Result | Direct, threads | Page cache, threads | Direct, no threads | **Page cache, no threads** |
|---|---|---|---|---|
| 199 MB to NetCDF | 2.09 | 1.35 | 3.75 | 1.12 |
| 199 MB to Zarr | 1.60 | 1.24 | 2.99 | 0.96 |
| 398 MB to NetCDF, four processes | 6.25 | | | 4.13 |
| 415 MB to NetCDF, aligned, four processes | 2.71 | | | 2.10 |

## Still open

- **Receiver processes cost more than they save at 400 MB.** Without them, the last two rows took 2.50 and 1.56 s, and 1.3 and 0.7 CPU seconds instead of 3.0 and 2.2.
  Their threshold is unchanged, because neither an idle machine nor TLS or compression was measured.
- From 1 GiB on, a box that starts inside a segment still makes short direct writes.
- **No cause was found for the command line's** 399 to 778 MB/s against 825 to 950. Its code that writes values is that of 0.2.0, and it made 1,036 writes against 1,026, and equally many reads and syncs.
  In the medians of four alternating runs, it took 0.52 CPU seconds against 0.46, and the nodes 0.53 against 0.44.
- A small query through the command line makes the same four syncs, but has 1,320 page faults against 980. The medians of 20 runs were 25.3 ms of CPU time against 23.8, which does not explain 26 ms against 18 to 22.
