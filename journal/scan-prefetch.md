# Prefetching queued scans

## Problem

On five machines ([cold-archive.md](cold-archive.md)), `disk_efficiency` was 0.29 to 0.67. The question for those machines was where
the time goes, since their single cores, tunnels and page caches differ from control groups. Traces of each second showed:

- The cores were saturated for 20 of 22 s: 9.4 s of user time, 8 s of system time and 2.4 s of steal time.
- A scan read its input only while it held a slot, so the disk idled whenever the core was busy.
- Each member of a scan made its own requests, of 0.64 to 0.75 MB on average.
- The network threads and the tunnel took 22% of the busy time.
- About 3 s of system and steal time came from the benchmark. The virtual machines return freed memory to their host, so after
  `drop_caches` the first gigabyte is probably faulted in again. Later runs refill the cache with the pages of a sparse file
  after dropping it. That alone raised the unchanged build from 0.45 and 0.53 to 0.62.

## Design

A node loads the union of a queued scan's chunks before the scan gets a slot, and the scan starts once they are cached. Two loads
per disk run at once. Up to 32 scans per disk may wait, with at most the size of the work pool. Loads count toward the fair share.
Above three quarters of that size, the tile with the fewest jobs goes first. More slots would have done the same with the memory of
every member, and all their scans would have shared the core.

A shard that is needed nearly whole is read without a request for its header. A range that reaches the end of its file is read in
huge pages: one fault with `MADV_HUGEPAGE` and `MADV_RANDOM` makes one request of 2 MiB. Loading and evicting 128 MiB took 9 to 17 ms of CPU time
instead of 75 to 84. The first `read` of such a page starts the kernel's read-ahead, so other ranges keep requests of 254 pages.

## What each change gains

Single runs of `overlapping` with seed 13 and the request limit, on the five machines (Zen 5), before the faster codec and shared prefixes.
Four loads ran at once, and 70 MB could wait. Differences below about 0.05 are noise.

| Build | `disk_efficiency` | Requests | Median query, s |
|---|---|---|---|
| Before | 0.62 | 10,315 | 17.0 |
| All four changes | 0.77 | 5,756 | 11.5 |
| Without prefetches, and thus without batched reports | 0.64 | 10,033 | 15.9 |
| Without huge pages | 0.72 | 8,500 | 13.1 |
| With checkpoints every 0.1 s, as for a single job, instead of 1 s | 0.65 | 7,184 | 14.8 |
| With checkpoints every 4 s | 0.76 | 7,214 | 13.4 |
| Without batched reports | 0.71 | 6,515 | 13.8 |

## What failed

- **280 MB of prefetched input in a page cache of 1.1 GB** gave 0.37 and 16,937 requests. Reading a huge page in pieces activates it, and the kernel
  lets the inactive list shrink to a quarter of such a cache. The pages that had not been read yet were thus evicted first.
  A prefetch now activates its pages by mapping them twice.
- **Eviction fed itself.** In a simulated cache of 64 MB, scans waited in their slots for evicted input, while further prefetches evicted more.
  A long query took 2.4 times its time alone instead of 2. Prefetching now stops at two scans while running work waits for a disk.
  With three or four concurrent loads the factor was still 2.2 or 2.3, hence two.
