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

## Boxes that start inside a segment

Their chunks are a quarter as wide as a segment, so a frame becomes pieces of 100 to 260 KB. A small
program wrote that pattern, 1.2 to 3.3 GB per run with a sync every 250 ms. **All runs of this section
shared the disk and the 8 cores with other work, at a load of 11 to 25, so only ratios count.**

| Series | Variant | GB/s | Aligned box: GB/s |
|---|---|---|---|
| 1 | Direct writes of the pieces, as before | 0.40, 0.42 | 0.93, 0.95 |
| 1 | The same on four threads | 0.37, 0.37 | |
| 1 | Linux AIO, waiting per frame or with 16 writes in flight | 0.24 to 0.32 | |
| 1 | All pieces through the page cache | 0.88, 0.41 | |
| 2 | Page cache | 0.71, 0.94, 0.82 | 0.81, 0.89, 0.75 |
| 2 | Page cache, evicting the whole file after each sync | 0.33, 0.32, 0.35 | |
| 3 | Page cache, 6 s after the previous run | 0.37, 0.40, 0.71 | 0.92, 1.01, 1.04 |
| 3 | **The same, evicting only completed ranges** | 0.85, 0.86, 0.88 | |
| 3 | That with chunks half as wide | 0.72, 0.88, 0.90 | |

The guess that the latency of synchronous writes was the limit was wrong: neither threads nor AIO
helped. The page cache, which joins the pieces into long writes, did. Its rate varied because the first
access to a free page is slow in this virtual machine: `post_alloc_hook` took 42% of the writing
thread's samples. Evicting synced ranges makes the kernel reuse their pages. Shared chunks must stay
cached, or their second writer reads them from the disk.

The real client, 3.2 GB to NetCDF, three alternating runs:

| Variant | GB/s | Peak MiB |
|---|---|---|
| Aligned box | 0.90, 0.73, 0.62 | 46 |
| Unaligned, direct pieces | 0.37, 0.36, 0.34 | 55 |
| Unaligned, page cache | 0.24, 0.42, 0.32 | 55 |
| **Unaligned, page cache with eviction** | 0.58, 0.52, 0.53 | 55 |

Zarr uses the page cache without eviction, and rose from 0.29 to 0.35 GB/s to 0.37 to 0.45 GB/s; its
aligned box reached 0.54 to 0.69. The layout of the files is unchanged. Four NetCDF outputs of 1.6 GB
were byte-identical to an uninterrupted one after 15 kills at random times.

A later series of the same kind:

| Output | Aligned: GB/s | Unaligned, direct pieces | Unaligned, final code |
|---|---|---|---|
| NetCDF | 0.77, 0.88, 0.74 | 0.38, 0.37, 0.43 | 0.62, 0.57, 0.84 |
| Zarr | 0.47, 0.59, 0.76 | 0.16, 0.21, 0.32 | 0.13, 0.60, 0.56 |

## Not yet tried

- Unaligned boxes would be as fast as aligned ones if the planner cut result segments at equal widths.
  Each task would then read two segments, usually on different nodes, and three columns of stored
  chunks instead of two. That costs shared disks and links in order to speed up one client.
- Of the 47 ms of CPU time of a tiny query under load, 28 ms are also spent by `nearcut --help`, which
  loads 59 shared objects.
