# Chunk order and the I/O scheduler

Figures are single runs of `./run bench archive` with 200 operations/s unless stated, on an 8-core machine
with a load average of 10 to 60. Bytes and request counts are therefore more reliable than times.

## Problem

At 150 MiB/s and 200 operations/s, requests must average 0.79 MB. The first release averaged 0.24 MB, because a
part of a tile cost one request per time step and variable, and nothing ordered a disk's requests.

## What each step gained

| State | Days | Overlapping: GB/s, efficiency | Regional: efficiency, MB per request | Point series, s |
|---|---|---|---|---|
| ab8f75c | 192 | 0.88, 0.14 | 0.05 | 1.2 |
| Scheduler and cooperative scans on format 1 files | 192 | 4.7, 0.71 | 0.33, 0.60 | 0.13 to 0.72 |
| Scheduler and column order; old codec, no cooperative scans | 512 | 1.9, 0.30 | 0.79, 0.69 | 0.05 to 0.14 |
| With the new codec | 1,024 | 5.0, 0.42 | 0.69, 0.60 | |
| With cooperative scans, and the first chunks read with the header | 2,048 | 8.5, 0.72 | 0.70, 0.64 | 0.10 to 0.31 |
| With tile order, preallocation and no duplicate loads | 2,048 | 8.7, 0.73 | 0.87, 0.72 | |
| The same with the queries of seed 2, which was not used for tuning | 2,048 | 7.0, 0.60 | 0.83, 0.69 | 0.15 to 0.26 |

In the last two rows, the overlapping load made 10,500 requests for 8.1 GB, which the limits allow in 13.2 s
(efficiency 0.90). The saturated processors probably explain the rest. The slowest small query took 69 to
123 ms, and 55 to 69 ms without the limit. During a repair the load reached 3.4 GB/s, with 236 ms.

In format 1, a small box reads its whole shard across the gaps, so small queries still took up to 1.9 s.

## Chunk order

Only the first and the last order were built. The counts are byte ranges per shard of 64 x 6 x 2 chunks.

| Order, outermost first | Point series | Box of 3 x 1 chunks | Western half | Northern halo | One time step |
|---|---|---|---|---|---|
| Time, lat, lon (format 1) | 64 | 192 | 384 | 64 | 1 |
| Lat, lon, time | 1 | 3 | 6 | 1 | 12 |
| Lon, lat, time | 1 | 1 | 1 | 2 | 12 |

The chunk shape stayed 1 x 100 x 300, by calculation: a column of temperatures is 0.9 MB, about one request, so
smaller chunks would save bytes that cost no time on such a disk.

A reader advances in time while the file advances by column, so a segment's needed bytes must be in memory at
once. The page cache holds them. Direct reads would need 14 MB of budget per task, which a 64 MiB node lacks,
and lost on repeated queries before ([segment-reads.md](segment-reads.md)). Ingest compresses in order of time,
and reorders the chunks in the copy that it already made for the upload.

Segments of small grids grow to at most 16,384 steps. Every 64th append compacts the tails, so the depth need
not depend on how often a dataset is appended to.

## Getting large requests from the page cache

Reading 600 MiB in a memory control group of 150 MiB, on a device with `max_segments` of 254:

| Method | Requests |
|---|---|
| `WILLNEED` of 254 pages | 612 |
| `WILLNEED` of 2 MiB; of 4 MiB | 933; 853 |
| `MADV_HUGEPAGE` and a fault per 2 MiB | 151 |

Larger advice is worse, apparently because a bio of 256 scattered pages is split in two. Huge pages made half as
many requests as there were faults, so the kernel also read ahead by itself, outside the scheduler. They also need
large folios in the file system. Loads therefore use the device's own limit.

`RWF_NOWAIT` starts a read on this kernel (300 requests for 300 misses), so `cachestat` tests the cache.

## What failed

- **Extending a short load to a full request** (commit 34841ab), in the hope that another query needs the bytes.
  Regional queries read 5.47 instead of 4.86 GB, in 6,906 instead of 6,718 requests. The overlapping load saved 7% of its requests.
- **Preallocating after the first writes.** Files had 1.7 extents on average, and each costs a request. Late
  preallocation left the header and the first chunks in extents of their own, again 1.7. Before the first write it gives 1.0.
- **Loading without testing the cache again.** A load first drops its range, since pages that survive an eviction
  would split it. Every member of a shared scan queued the header's load, and each dropped and read it again. A trace
  also showed two threads loading one range and each getting a part of its pages. One disk fell to 2 operations/s in
  that state, which has not recurred since duplicates are dropped.

## Queue depth and pacing

The depth halves after an operation of over 40 ms, and grows by one after 32 of under 20 ms. Latency was chosen over
a rate because cached loads would inflate a rate. The kernel's throttle grants 100 ms of budget at once, so an
unpaced scan spends it in a few milliseconds and a small query then waits for the next slice. Pacing at 1.05 times the best recent
rate shortens that stall. Its gain was not measured alone, and no constant was tested on a real hard disk or NVMe device.

## Scans and the cache

A scan touches the pages at chunk boundaries twice, which activates them. Each disk therefore remembers up to 64 MiB
that small queries read repeatedly, and reads it again after every 128 MiB of loads. With 600 MiB per node, 20
repeated small queries read 33.9 of their 36 MB again after a whole scan, and 5.4 MB with this. [Scans now evict their own pages](small-reads.md) instead.

## Known gaps

- Corrected datasets and remote readers load one segment at a time, without the next one.
- Writeback is the kernel's, so ingest competes with reads outside the scheduler.
