# Layout of output files

## Problem

Result buffers are pieces of tiles and arrive in any order. The client must write 1.25 GB/s in under
256 MiB, and survive a kill at any point. HDF5 metadata are not crash-safe while chunks are being
allocated.

## Write patterns

A small program wrote 1 GiB in tile order and synced it: ext4 on a virtual disk, 8 cores, load about
2, one run each.

| Bytes per write | Mode | Threads | Preallocated | GB/s with sync | System CPU s |
|---|---|---|---|---|---|
| 1,600 (a tile row in a contiguous array) | buffered | 1 | no / yes | 0.43 / 0.48 | 2.0 / 1.7 |
| 1,600 | buffered | 4 | yes | 0.33 | 9.3 |
| 32,000 | buffered | 1 | yes | 0.87 | 0.8 |
| 1 MiB | buffered | 1 | no / yes | 0.26 / 1.43 | 4.0 / 0.5 |
| 1 MiB | buffered | 4 | yes | 1.68 | 1.2 |
| 1 MiB | direct | 1 / 4 / 16 | yes | 2.53 / 2.06 / 1.50 | 0.1 / 0.1 / 0.2 |
| 1 MiB | direct | 4 | no | 1.55 | 0.2 |
| 128 KiB | direct | 8 | yes | 1.23 | 0.7 |

Two guesses were wrong: that one write per row would be fast enough, and that more threads would help.

## Choice

- Chunks are as wide as result segments, so a buffer is one long byte range. One thread writes it
  directly into a preallocated file; another syncs and saves the cursor.
- A box that starts inside a segment cannot be aligned, since chunk grids start at index 0. Chunks are
  then a quarter as wide, and shared ones are read, patched and rewritten in the page cache.
- The NetCDF metadata are written once, through HDF5 with early allocation. In the 1.10 format the
  chunks then form one array, so one address lookup gives all offsets. libnetcdf offers neither.
- Zarr chunks are uncompressed and written in place by the same code. CSV and PNG spool the values
  that way and convert at the end, so all four formats resume alike.

## Result

A 2.4 to 2.5 GB subset from a local cluster, one run each. **The 8 cores had a load of 17 to 25 from
other work and the disk was shared, so the rates are lower bounds, and 1.25 GB/s is not shown.** A
second series, at loads up to 48, gave 0.29 to 0.65 GB/s for the command line and 0.13 to 0.24 GB/s for
Python's files.

| Client and output | Aligned: GB/s, CPU s/GB | Unaligned: GB/s, CPU s/GB | Peak MiB |
|---|---|---|---|
| Command line, NetCDF | 0.80, 1.0 | 0.43, 1.9 | 48 |
| Command line, Zarr | 0.60, 1.2 | 0.36, 2.4 | 44 |
| Python, `stream()` | 1.42, 0.8 | | 51 |
| Python, NetCDF | 0.63, 1.8 | 0.29, 3.2 | 75 |
| Python, Zarr | 0.28, 2.9 | 0.29, 3.2 | 70 |

Killing `query` and `resume` at random times found one bug: a restart removed the stored request before
it wrote the new one. With an atomic replacement, 12 outputs were byte-identical after 27 kills.

## Writing frames without a copy

A direct write needs an address that is congruent to its file offset, so the writer copied each frame.
The decoder now asks for that offset once a buffer's header has arrived, and places the values
accordingly. A 5 GB subset to NetCDF on 8 idle cores, three alternating runs:

| Variant | Seconds | Client's user CPU seconds |
|---|---|---|
| With the copy | 3.30, 3.56, 3.99 | 1.40 to 1.42 |
| **Without it** | 3.51, 3.12, 3.22 | 0.90 to 1.28 |
| Without it, and two writing threads | 3.04, 2.76, 3.64 | 1.01 to 1.17 |

The median gains 10%, but the ranges overlap; only the CPU time is clearly lower. A second thread was
not kept: its gain is within the noise, and patching shared chunks would need a lock. A box of 4.6 GB
that starts inside a segment took 6.2 s (0.74 GB/s, one run).

## Not yet tried

- Unaligned boxes would be as fast as aligned ones if the planner cut result segments at equal widths.
- Of the 47 ms of CPU time of a tiny query under load, 28 ms are also spent by `nearcut --help`, which
  loads 59 shared objects.
