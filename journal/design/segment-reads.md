# Shard files and their reads

Numbers are from a busy Zen 5 virtual machine with ext4 on a virtio disk.
[io-scheduler.md](io-scheduler.md) has since replaced the prefetching described here.

## Reading from the page cache

The plan assumed 10 GB/s for `pread`. It gave 4.1, which made a chunk's read as slow as its decoding.
The rate depends on how the file was written, which points to the size of the page cache's folios:

| Size of the writes | `pread`, GB/s | `mmap` of 2 MiB and checksum, GB/s | Writing, GB per CPU second |
|---|---|---|---|
| 23 KB, unaligned (a separate run, with checksum) | 4.1 | 4.3 (1 MiB) | 0.81 |
| 64 KiB | 6.3 | 5.1 | 1.32 |
| 256 KiB | 13.4 | 8.4 | 1.81 |
| 2 MiB | 17.6 | 20.2 | 0.26 |

`StagedShard` therefore gathers writes into aligned pieces of 256 KiB. `mmap` wins only with 2 MiB
pages, would count against the memory budget, and turns a truncated file into SIGBUS, so reads use
`pread`. Reads of 10, 45 and 120 KB gave 4.3, 6.1 and 7.0 GB/s, so one read covers a row of chunks.
The CRC-32C runs at 46 GB/s from cache.

## Reading from the disk

One thread, three runs:

| Method | GB/s |
|---|---|
| Buffered, 45 KB reads, kernel read-ahead of 8 MiB | 1.4 to 2.6 |
| The same, trying `RWF_NOWAIT` first | 2.8 to 3.2 |
| `POSIX_FADV_SEQUENTIAL` | 2.2 to 2.7 |
| `POSIX_FADV_WILLNEED` 2 MiB ahead | 1.1 to 1.4 |
| `O_DIRECT`, 48 KiB / 256 KiB / 1 MiB | 0.5 / 1.7 / 2.1 to 3.3 |

`RWF_NOWAIT` is there so that a thread releases its CPU permit only on a miss; its apparent gain is
probably noise.

## Asynchronous direct reads

Commit 5dd835e holds a reader that lists the byte ranges of its chunks and keeps several in flight for
each shard, either through io_uring with `O_DIRECT`, decompressing straight from the I/O buffers, or
with `POSIX_FADV_WILLNEED`. It uses buffered reads if `mincore` finds most of the shard cached.

Its `cold_read_benchmark` alternates the methods, without filters, on 8 cores of an idle 32-core AMD
EPYC (AVX2) virtual machine. Rates are uncompressed selected GB/s, with GB per CPU second in
parentheses: medians of three rounds. "Again" repeats the scan without evicting the cache. The
read-ahead of 128 KiB is that of a loop device with direct I/O on the same disk.

| Read-ahead | Scan | Kernel | `WILLNEED`, 4 x 256 KiB | Direct, 4 x 256 KiB | Direct, 2 x 1 MiB |
|---|---|---|---|---|---|
| 8 MiB | Whole tiles, 8 threads | **12.3** (4.0) | 6.5 (2.6) | 5.7 (3.2) | 4.8 (3.8) |
| | Again | **30** (4.5) | 21 (3.5) | 7 (3.6) | 6 (4.3) |
| | Whole tiles, 2 threads | **7.9** (4.8) | 5.3 (2.8) | 5.3 (3.8) | 5.7 (4.4) |
| | A quarter of each tile | 1.9 (1.4) | **3.8** (1.6) | 3.2 (1.9) | 3.1 (1.9) |
| | One chunk in 12 | 2.2 (1.2) | **3.4** (1.4) | 3.1 (1.3) | 2.9 (1.2) |
| 128 KiB | Whole tiles, 8 threads | **8.2** (3.6) | 7.3 (2.8) | 6.2 (3.5) | 5.7 (3.8) |
| | Whole tiles, 2 threads | 4.9 (3.5) | 4.9 (2.9) | 3.9 (3.9) | **5.2** (4.7) |
| | A quarter of each tile | 1.5 (1.1) | **3.8** (1.8) | 3.6 (2.3) | 3.4 (2.1) |
| | One chunk in 12 | 1.9 (1.5) | **3.6** (1.7) | 2.9 (1.5) | 2.5 (1.4) |

The first cell's worst round, directly after the data were written, gave 5.3 (2.0).

- **Direct reads lost and were removed.** The guess was that they would be faster on whole tiles and
  save much CPU time. They won one row by 6%, save at most a quarter of the reader's CPU time on whole
  tiles, need 1 to 2 MiB per variable and task, and leave a repeated query four to five times slower.
  The host may cache this virtual disk, so neither seeks nor a real NVMe queue were measured.
- **The kernel's read-ahead fails on part of a tile.** With 8 MiB it read three times the needed bytes
  of a quarter tile, and with 128 KiB it waits for nearly every chunk.
- **Kept:** `WILLNEED` for tasks that need at most half of a tile. It starts at the first
  `RWF_NOWAIT` miss, since listing the ranges and calling `mincore` cost cached scans 20 to 70% of their
  rate. In a cluster, cold scans of half tiles then read 1.2 times the needed bytes instead of 1.6 to
  1.9. The rate of this final form was not measured on an idle machine.

## Chunk shape

| Chunk | Ratio | Scan, GB per CPU second |
|---|---|---|
| 50 x 150 | 2.79 | 4.3 to 4.7 |
| 50 x 600 | 2.96 | 5.3 to 5.5 |
| 100 x 300 | 2.93 | 5.5 to 5.9 |
| 200 x 300 | 2.95 | 5.7 to 6.6 |

200 x 300 scans about 7% faster, but doubles the cost of every point and halo row. 100 x 300 stays.

## Commits

Segments of 2.4 KB commit at 230 to 250 per second one at a time, at 600 to 1,080 in batches of 15
with one `fsync` per file, and at 2,800 in batches of 256 with one `syncfs`. `syncfs` also waits for
other programs' writes, so it is used from 32 shards on.

## Format decisions

- **The header repeats each chunk's checksum.** Otherwise, a shard that is overwritten in place by
  another one while a reader holds its index would deliver valid chunks of the wrong segment
  whenever the offsets agree, as they do for incompressible chunks.
- **Statistics hold four values.** A minimum and a maximum are useless when one of them is the fill
  value, and excluding it would make the writer depend on the packing, which differs per time step.
  With the second extremes the reader can discard a fill value itself.
- **The serving node chooses between compressed and cropped, per chunk.** It alone knows the
  compressed size, and one request type then serves whole tiles, halos and points.
