# Small reads on busy disks

## Problem

At ddc321e, beside 40 main jobs on 400 hard disks, cold maps had a p99 of 1,046 ms and the newest days one of 859 ms. A series of 28 years took up to
9.8 s, and 388 of 1,797 tasks were hedged. These causes come from reading the code and the kernel's `blk-throttle.c`, not from a trace of that run:

| Cause | Effect |
|---|---|
| The kernel grants a limited disk 100 ms of bytes and requests at once. Bulk loads spend them in a few milliseconds. | A read waits for the next slice. |
| A task's reads depend on each other: directory, inode, header, frames. Bulk loads started again after each. | Every link of the chain waits again, also on a real disk. |
| Pacing needed a small read on that disk in the last 30 s. | With 400 disks, many small reads are the first. |
| The paced rate was the highest of 64 busy seconds. | After a limit is imposed, nothing is paced for a minute. |
| Scans filled the page cache. | They evicted inodes, headers and newly written days. Only 64 MiB of repeated reads were protected. |
| Every task on a node that answered late was hedged, outside the budget. | Busy nodes got more work. |

## Design

- **Hold.** No bulk load starts while a small read runs, or for up to 5 ms after it. A chain thus waits once. Holds take at most a fifth of the time, and
  only while small queries are within their share. This needs no estimate of the disk, so it also works where requests are the limit.
- **Pacing** applies whenever the disk has stalled, at 1.05 times its rate. Five stalls in a second discard the earlier rates. Each second that reaches
  the paced rate quadruples the excess, so a lifted limit is found in about 4 s.
- **Scans evict their own pages.** `BulkPageTracker` keeps bulk loads within 80% of the possible page cache, oldest first, except for headers and ranges
  that a small query has read. The kernel then has no reason to reclaim the rest. It replaces the periodic rereading of hot ranges.
- **Hedges.** Beyond the budget, both the node and the task must be late.

| Rejected without building | Reason |
|---|---|
| Pacing below the rate | The estimate then decays, and every probe for a higher rate is a stall. |
| Pacing requests as well as bytes | The limit that does not bind cannot be measured. |
| `MADV_COLD` after a scan | It needs no size of the cache, but the kernel still reclaims, and takes inodes and newly written pages. |
| A cache in the process | A second copy inside the budget, for what the page cache now keeps |

## Results

`./run bench busy-disks --seed 5 --days 768`, alternated three times on an idle 32-core machine: four disks of 150 MiB/s and 200 requests per second, with
verified answers. "Before" is the parent of 9c87d99, so it has format 3 already.

| Beside 40 main jobs | Target | Before | After |
|---|---|---|---|
| Cold maps, 30 per second: p99 in ms | 250 | 56, 83, 70 | 62, 53, 52 |
| Series of 768 days, 20 per second: p99 | 500 | 110, 160, 218 | 168, 100, 162 |
| The newest days, 300 per second: p99 | 100 | 52, 66, 91 | **21, 31, 30** |
| Hedged tasks of the newest days, % | | 1.1, 1.1, 1.9 | 0.08, 0.10, 0.20 |
| The main jobs' loss in the worst row, % | 15 | 7.7, 3.2, 5.6 | 1.5, -0.5, 2.8 |
| The main jobs alone, s | | 10.4, 10.7, 10.5 | 10.6, 10.9, 10.6 |

Only the newest days gained beyond the noise, and the main jobs alone may have lost 2%. The changes were not timed separately.

**This load is not the failing one.** Each disk gets 100 times the small reads of the full size, so the old pacing was always on, and most maps found their chunks
cached. A series has 3 runs instead of 41, and inodes stay cached. `BusyDiskTest` covers rare reads with models of a throttled and a rotating disk: four
dependent reads take under 40 ms at a limit on bytes, and under 120 ms at a limit on requests.

## What failed

- **Two thirds of the cache for scans.** A repeated scan of 270 MB per node, with about 400 MB of cache, read 44 MiB/s from the disk instead of 7, because
  eviction by age gives a loop no hits. With 80%, that still happens to loops of 80 to 100% of the cache.
- **Holds without the test of the share** starved bulk loads under continuous small reads, which an existing test showed.
- **The 388 hedges were not reproduced.** With simulated nodes that pause for 40 to 60 ms in turn, the old and the new rule both hedged 2.6 to 5.3% of the
  tasks, so no test tells them apart.

## Not done

- Nothing loads the newest days in advance. After a restart of the host, their first readers wait for the disk like cold maps.
- The first megabyte of a file, where it is read with its header, and the writes of an ingest are left to the kernel's eviction.
- **The target of 200 ms under faults is not shown.** `newest_with_faults` ran only on a machine with 43% of steal time. With 192 days, no query failed, and
  the p99 was 1,018 ms against 261 ms without faults. That row pauses a quarter of the disks and a third of the gateways. The cause was not examined; a client
  without earlier responses may wait 1 s for the paused gateway.
- No real hard disk was measured.
