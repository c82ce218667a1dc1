# Ingest: from daily files to time-deep segments

All figures are from one 8-core AMD EPYC machine that ran the cluster and unrelated jobs (load average
5 to 11), so CPU seconds are more reliable than wall times. Unless stated otherwise, the input is 128
daily 1800 x 3600 files cut from a real GHRSST L3S day: int16 plus int8, 2.5 GB uncompressed, deflate
level 4, chunks of 1 x 900 x 1800, in the page cache.

## Transposing in bounded memory

A source chunk is usually one step of a large area; a segment is 64 steps of a small one. 64 steps of
the 4500 x 6000 GHRSST product are 38 GB, and the limit is 1 GiB.

| Option | Outcome |
|---|---|
| Read each segment's region from its 64 files | Not built. That product has 690 tiles and at most 25 chunks per variable, so each chunk would be inflated 30 times or more. |
| Keep a shard writer open per tile and feed it slabs of whole output chunks | Not built. It stages compressed bytes, but slabs must align with two unrelated chunk grids, so edge chunks are inflated up to four times, and time-deep sources need a second strategy. |
| Cut each source chunk into one piece per segment, and stage the pieces until their shard is complete | Chosen. Any chunk shape is inflated once, and axis order, direction and rotation reduce to three strides per piece. |

The order of traversal sets the staged volume: segment time, variable, then the first tile that a
chunk overlaps, across up to 64 open files. File by file, 64 steps of all variables would be staged
(1,244 MB here); this order peaks near 450 MB. Pages beyond the budget go to a temporary file:

| `--memory` | Peak resident | Temporary file | Wall | Client CPU |
|---|---|---|---|---|
| 4 GiB | 735 MiB | none | 2.8 s | 6.4 s |
| 1 GiB | 747 MiB | 39 MiB | 3.2 s | 6.6 s |
| 256 MiB | 173 MiB | 431 MiB | 4.1 s | 6.8 s |

Narrow pieces are the bad case. With 189 MB in chunks of 365 x 10 x 10, spilling raises the client's
CPU time from 1.2 s to 2.9 s, all of it in the kernel.

## Decompressing outside the library

libnetcdf and HDF5 run under one lock. Three alternating runs each:

| Chunks are decoded by | Wall | Client CPU |
|---|---|---|
| `H5Dread`, under the lock (still the path for unknown filters) | 10.8 to 11.8 s | 14.7 to 15.5 s |
| `H5Dread_chunk` under the lock, then libdeflate and the unshuffle in each thread | 2.4 to 2.9 s | 6.6 to 7.5 s |

The unshuffle is part of the copy that cuts out a piece, which saves a pass and a chunk-sized buffer;
it takes 3% of the client's time. The rest of that profile: compression and chunk statistics 36%,
kernel 20%, inflate 19%, staging copies 11%, HDF5 3%.

Opening files is still serial. 600 tiny files with 17 variables take 16 ms each, for two opens. Keeping
the metadata of the first open would save about half, but memory would grow with the file count.

## The peer

xarray + Dask on 64 synthetic days (1.24 GB), with nearcut's chunk shape and Blosc LZ4:

| Variant | Wall | CPU |
|---|---|---|
| Threads, sharded / unsharded | 39 s / 54 s | 44 s / 68 s |
| 8 processes, sharded / unsharded | 9.9 s / 7.6 to 9.2 s | 43 s / 35 to 39 s |
| nearcut, with the nodes and two synced replicas | 1.8 to 2.5 s | 6.4 to 9.2 s |

The benchmark therefore runs only the variants with processes. A run on 128 days hit its timeout before
verification, while the load average rose from 4 to 35: nearcut took 4.0, 7.6 and 10.3 s, and the
sharded peer 26 and 81 s. That size needs a run on an idle machine.

## Repeating an append

A repeated append must succeed, while a reprocessed file for an existing day must not be dropped
silently. File names and times cannot tell the two apart: a copy changes them, and so does a Zarr store
that has grown. A stored digest would be known only after the read, but an attempt sends its metadata
first. So overlapping steps are queried back, and both sides sum a hash of the position and decoded
value of each valid cell, which does not depend on chunk order or storage. An append without overlap
pays nothing.

## Damaged files

libnetcdf reads zeros beyond the end of a truncated NetCDF-3 file, so ingest computes the required
size from the header itself. Those offsets also let threads read the values without the lock.

Of 120 random one-byte changes to a NetCDF-3 header, none crashed or hung the client. Of 120 to the
metadata of a NetCDF-4 file, one in the global heap hung HDF5 1.10.8, and `ncdump -h` too. The first guess
was that only a child process could contain that. But a child for the metadata would not cover chunk
reads, and would add a third open per file. The ingest must fail anyway and tolerates a crash at any
point, so a timer on the thread's CPU clock and a signal handler print the file's name and exit. CPU time,
unlike wall time, does not expire on a slow tape-backed file system.

Of 400 one-byte changes, 150 of them in the global heap, 260 were accepted, 100 gave ordinary errors, 37
crashed HDF5 and 3 made it loop. Every failure named the file. The accepted files were not compared with
the original: two of their three variables have no checksum.
