# Shard files and their reads

Numbers are from a busy Zen 5 virtual machine with ext4 on a virtio disk.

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

Direct reads need 1 MiB per variable and task to match the kernel's read-ahead, and would not fill the
cache for the next query, so asynchronous direct reads were not built. `RWF_NOWAIT` is there so that
a thread releases its CPU permit only on a miss; its apparent gain is probably noise.

With eight threads the reader reached 81 to 89% of direct reads, but only 1.4 GB per CPU second
against 5.6 from the cache. That cost has not been profiled. Neither has a disk with the common
read-ahead of 128 KiB been measured. Both could reverse the choice.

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
