# CSV and PNG beside NetCDF

## Problem

Timing each format on the same results showed two gaps. CSV took 40 times the CPU time of NetCDF on a
large result, and PNG 3 times on a small one.

Client times for one day of a 0.05-degree variable (25.9 million cells, 104 MB, or 1.0 GB as CSV) and for
20,000 cells of it. Medians of 3 and of 9 alternating runs, on 8 cores with a load average of 30.

| Format | Small, CPU | Large, CPU | Large, wall |
|---|---|---|---|
| NetCDF | 39 ms | 0.13 s | 0.39 s |
| Zarr | 38 ms | 0.14 s | 0.45 s |
| CSV before | 40 ms | 5.24 s | 7.8 s |
| CSV after | 36 ms | 3.01 s | 3.9 s |
| PNG before | 126 ms | 0.81 s | 2.0 s |
| PNG after | 76 ms | 0.45 s | 0.67 s |

## CSV

The longitude changes in every row, so it was formatted 25.9 million times. Each batch now formats its
distinct coordinates once, with compiled format strings, and up to eight threads format batches. The
output bytes are unchanged. By itself this cut user time from 3.95 to 1.48 s.
System time rose, probably because the writer now starts write-back itself
instead of leaving it to the final sync. A quarter of the profile is the kernel clearing page-cache pages.
Gateways use one thread, which keeps the writer within its reservation.

## PNG

stb tried five filters on each row and compressed with its own deflate. The filter "up" with libdeflate at
level 3 halves the time of a small plot, and the two test images shrank from 108 to 84 KiB and from 564 to
400 KiB. The two changes were not measured separately.

## The spool

Both formats collect the result in a scratch file. It was one row-major array, so the large result took
43,205 writes of one tile row each. One trace showed 2 s in `unlink`, which suggested fragmentation, but
that was the busy disk: with `fallocate`, the large PNG took 3.3 s instead of 2.3 s (medians of five).

The spool now has the chunks of the NetCDF output. The row-sized system calls become reads from the page
cache, which are cheaper. By itself this cut the large PNG from 1.28 to 0.76 s, and its system time from
0.34 to 0.15 s. A spool larger than memory was not measured.
