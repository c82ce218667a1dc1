# The features of 0.3 through each interface

Each feature ran through the command line, Python and curl, on inputs that no change was tuned on. The cluster had 4 storage and 3 compute nodes of 512 MiB, at commit
f88c0886. **The 32-core machine had a load average of 120 to 200,** so compare CPU seconds; elapsed times differ by up to a half between runs. Each figure is the median of three
alternating runs, or two for saving, and one for refreshing and for 900,000 positions. Queries have `"cache": false`, except for reuse and tiles. The script was not kept.

| Input | Small | Large |
|---|---|---|
| Generated SST | 47 days at 0.6 degrees: 8.5 million cells | 470 days at 0.1875 degrees: 102 times as many |
| Positions, unsorted; regions of 4 degrees | 900; 30 | 90,000; 3,000 |
| 23 levels of float32 | 1.6 MiB | 159 MiB |
| A polar stereographic grid, 9 days | 44,000 cells | 4.4 million |
| Swaths, 2 days | 255,000 pixels | 26 million |
| Datasets to search | About 15 | 400 more |

## Times

Three numbers are those of the command line, Python and HTTP. Queries write a file, and **its values were equal through all of them.** Python's times exclude its start, the import of
xarray, and the compilation of a filter. The cluster's CPU time is the range over the interfaces, less that of idle nodes, and includes the processes of filters.

| Feature | Small: seconds | Large: seconds | Cluster CPU s: small; large | Large: client CPU s | Large: client MiB | Large: result MB |
|---|---|---|---|---|---|---|
| Seasonal means, attached, for comparison | 0.04, 0.03, 0.04 | 0.42, 0.36, 0.66 | 0.01; 1.1 to 1.2 | 0.08, 0.11, 0.05 | 25, 119, 11 | 44 |
| The same detached, and fetched | 0.19, 0.18, 0.21 | 0.85, 0.95, 1.09 | 0.08; 1.6 to 1.7 | 0.09, 0.12, 0.22 | 31, 125, 11 | 44 |
| Saving 8-day means | 0.18, 0.17, 0.19 | 1.68, 1.69, 1.86 | 0.10; 3.2 to 3.6 | 0.01, 0.04, 0.36 | 18, 105, 11 | 193 |
| Their refresh, after the removal of a day | 0.18, 0.16, 0.21 | 0.24, 0.27, 0.31 | 0.07; 0.15 | 0.00, 0.01, 0.06 | 18, 105, 11 | |
| The main job, for comparison | 0.03, 0.03, 0.03 | 0.19, 0.18, 0.18 | 0.01; 0.43 | 0.02, 0.02, 0.00 | 23, 110, 11 | 0.1 |
| Its exact repetition, with reuse | 0.04, 0.04, 0.03 | 0.03, 0.03, 0.04 | 0.00; 0.01 to 0.04 | 0.01, 0.02, 0.00 | 23, 110, 11 | 0.1 |
| Regression on a series, two lags | 0.06, 0.08, 0.08 | 0.97, 1.03, 1.23 | 0.05; 3.4 to 3.7 | 0.11, 0.18, 0.06 | 25, 121, 11 | 59 |
| `reduce_regions` | 0.04, 0.03, 0.03 | 1.17, 1.12, 1.26 | 0.01; 2.3 to 2.5 | 0.15, 0.21, 0.01 | 36, 128, 11 | 5.6 |
| `find_level` | 0.04, 0.03, 0.03 | 0.11, 0.11, 0.16 | 0.00; 0.08 to 0.13 | 0.03, 0.04, 0.01 | 26, 116, 10 | 7.3 |
| A Python filter of each year's series | 0.09, 0.11, 0.08 | 1.39, 1.18, 1.23 | 0.06; 4.0 to 4.2 | 0.06, 0.14, 0.02 | 23, 118, 11 | 15 |
| Linear match-ups | 0.04, 0.03, 0.05 | **2.93**, 1.96, 1.85 | 0.01; 2.5 to 3.0 | **0.50**, 0.16, 0.01 | 75, 151, 13 | 0.4 |
| 900,000 of them | | **15.2**, 8.2, refused | 14.8 to 18.6 | **6.6**, 1.6 | 448, 346 | 3.6 |
| Native grid: regrid and mean | 0.27, 0.26, 0.23 | 0.96, 0.93, 1.03 | 0.25; 3.3 to 3.4 | 0.03, 0.05, 0.00 | 23, 110, 11 | 0.2 |
| Native grid: the mean on its cells | 0.09, 0.07, 0.13 | 0.59, 0.94, 0.53 | 0.01; 0.1 to 0.3 | 0.41, 0.71, 0.12 | 34, 225, 11 | 17 |
| Swath: bins | 0.07, 0.06, 0.07 | 0.19, 0.20, 0.21 | 0.02; 0.4 to 0.5 | 0.01, 0.04, 0.01 | 23, 110, 11 | 0.5 |
| Swath: pixels | 0.11, 0.11, 0.14 | 0.97, 1.03, 1.84 | 0.05; 1.3 to 1.7 | 0.09, 0.18, 0.06 | 25, 119, 11 | 46 |
| GeoTIFF of 1 and of 8 days | 0.09, none, 0.05 | 0.90, none, 0.77 | 0.01; 0.1 to 0.5 | 0.50, none, 0.04 | 24, none, 11 | 59 |
| Search | 0.03, 0.002, 0.02 | 0.10, 0.07, 0.04 | Not measured | 0.03, 0.01, 0.01 | 19, not measured, 11 | 0.1 |
| `job profile` | 0.03, 0.01, 0.05 | 0.04, 0.01, 0.03 | 0.00; 0.00 | 0.01, 0.01, 0.01 | 18, 105, 11 | |

The shell that polls a job accounts for the client's CPU time over HTTP. No node exceeded 180 MiB. The cluster's times for small inputs are near the resolution of 0.01 s, so they
show no growth beyond that of the input only roughly; the regions are 100 times as many on 100 times the cells.

| Features of one interface | Small: seconds, CPU s of cluster and client | Large | Large: client MiB |
|---|---|---|---|
| A day's first tile of zoom level 0 | 0.09, 0.02, 0.00 | 0.19, 0.12, 0.01 | 11 |
| A first tile of level 5; a repeated one | 0.05; 0.02 s | 0.03; 0.02 s | 11 |
| The saved 193 MB by `to_xarray()`, as a process's first | 0.59, 0.01, 1.09 | 1.54, 0.46, 0.96 | 320 |
| Over Zarr, without Dask | 0.56, 0.05, 0.38 | 2.20, 0.95, 0.84 | 378 |
| Over Zarr, with Dask | 1.57, 0.08, 1.70 | 3.95, 1.11, 2.42 | 579 |
| Over Zarr, by `gdalmdimtranslate`, which fetches each chunk three times on average | 0.44, 0.05, 0.70 | 6.94, 2.54, 1.49 | 253 |
| Ingest of the polar grid, one run | 0.40, 0.34, 0.22 | 4.77, 1.08, 12.0 | 203 |

## Gaps

| Gap | Measurement or cause | State |
|---|---|---|
| **A series with a time zone was shifted by a day** as CSV and JSON, but not in Python | [The rule was in one client](../bugs/series-time-zone.md) | Fixed |
| The error for an existing dataset named only `--replace` | | Fixed |
| Match-ups from the command line take 1.5 to 1.9 times as long as from Python | Of its CPU time, 45% checks the CSV rows, with no dominant function, and 23% parses its own JSON again and divides it into batches. It sends dates as text, which each node parses, because it does not know the calendar. | Open |
| HTTP takes no more than 100,000 positions, and files of 64 MiB | Both limits are in the manual | Open |
| Python writes no GeoTIFF, PNG or CSV; only the command line ingests grids and swaths from files | The manual now says so | Open |
| The first `to_xarray()` of a process takes 0.9 CPU seconds, and the second 0.01 | xarray imports Dask and SciPy if they are installed | Outside nearcut |
| Dask over Zarr | In a process that has done its imports, the client takes 0.65 to 0.91 CPU seconds with Dask, 0.49 to 0.94 without, and 0.14 to 0.50 for `to_xarray()`. Dask's joining of the chunks takes 0.03. So here most of the cost is below Dask, in the Zarr and HTTP libraries; the idle machine's gap between the two did not show under load. | Open |
| A day's first coarse tile | It scans the day: 0.12 CPU seconds for 1.8 million cells. The 0.4 s at 0.01 degrees needs [a kept root](../design/map-tiles.md#one-job-for-all-coarse-tiles). | Open |
| The ingest of a tripolar grid of 12 million cells takes 511 MiB, also with `--memory 256MiB` | 40 bytes per cell are its float32 centres and corners, which are read whole. The manual states 45 bytes per cell. | Open |

## The earlier fixes of studies

An independent tester (model) tried each on real processes, with other inputs than its test has.

| Fix | Tried | Outcome |
|---|---|---|
| [Missing times](../bugs/missing-time-as-epoch.md) | Five calendars, and the years 1500 and 2300; xarray, pandas, NetCDF, detached, saved, Zarr and OPeNDAP | Holds |
| [Hidden registered filters](../bugs/hidden-registered-filters.md) | `rolling_sum` and `regression`, registered with 0.2.0 before an upgrade | Holds |
| [Integers of NaN](../bugs/integer-of-nan.md) | 13 functions, with aliases, helpers and comprehensions | **Failed** for an assignment to an integer array; fixed |
| [Time zones](../bugs/series-time-zone.md) | Five zones in pandas and xarray, and CSV | **Failed** for CSV; fixed |
| [Outer cells of inputs](../bugs/input-inherited-box.md) | Three methods, across the antimeridian and at a pole | Holds. A rolling mean differs by 6e-14, which the manual now allows. |
| [Long steps](../bugs/input-long-steps-and-fill-values.md) | Six periods beside three climatologies | Holds. The manual gave the limit as a month instead of 1.5. |
| [Chunks of another version](../bugs/short-blosc-chunk.md) | Eight replacements and refreshes under an open reader of zarr-python 3, on three gateways | Holds: all eight reads failed. zarr-python 2 was not run. |
