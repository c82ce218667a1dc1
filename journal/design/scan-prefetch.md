# Prefetching queued scans

## Problem

On five machines ([cold-archive.md](../measurements/cold-archive.md)), `disk_efficiency` was 0.29 to 0.67. The question for those machines was where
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
- **A reader whose loaded chunks were evicted** apparently made one request per chunk: 200 requests for 4 MiB in one second. It now
  tests the cache at every eighth time step, and loads the rest again.

## Changes without a measured gain

- Taking the tile with the fewest jobs first: 0.82 with it and without it, on different seeds.
- Activation was not measured alone, because two runs overlapped. With it, the window that had given 0.37 gave 0.79 to 0.91 in
  five runs, 0.64 in one with saturated cores, and 0.35 in the first run after generation. That one coincided with the start of 600 other
  machines on the same tunnels, and was not explained.
- The queue depth now grows at every completion until the first slow one. A cold scan of 192 days from an unlimited disk still took
  0.65 to 0.90 s, against 0.54 to 1.45 s in ab8f75c, which reads 1.7 times the bytes (four alternated runs, load average 70).
- Pacing counts header loads and interactive loads, and remembers 64 s instead of 8.

## Runs of record

Commit fb1f2c7 and ab8f75c alternated on five new machines, with seeds that had not been used before, and a refilled cache.

| Limit | Load, seed | Seconds; in 0.1.0 | `disk_efficiency` | GB read | Requests | Median query, s; in 0.1.0 | Small p99, ms; in 0.1.0 |
|---|---|---|---|---|---|---|---|
| None | `overlapping` 31 | 14.1; 43.9 | 0.87 | 8.49 | 7,800 | 13.1; 14.8 | 200; 305 |
| | 32 | 17.7; 51.6 | 0.69 | 8.83 | 9,537 | 15.8; 25.0 | 91; 418 |
| | 33 | 15.0; 49.5 | 0.82 | 8.59 | 9,557 | 11.6; 19.4 | 92; 290 |
| | `regional` 31 | 8.3; 19.0 | 0.94 | 5.20 | 6,482 | 7.4; 15.8 | 80; 77 |
| 200 per second | `overlapping` 41 | 14.3; 375 | 0.86 | 8.21 | 7,007 | 13.2; 217 | 154; 3,086 |
| | 42 | 18.7; 376 | 0.66 | 8.93 | 7,634 | 16.6; 221 | 118; 4,038 |
| | 43 | 13.3; 248 | 0.92 | 8.07 | 5,785 | 9.4; 106 | 73; 3,638 |
| | 43 without the refill | 17.1 | 0.72 | 8.35 | 6,483 | 14.9 | 322 |
| | `regional` 41 | 9.0 | 0.84 | 5.17 | 5,993 | 8.5 | 251 |
| | `repair` 41, three disks | 83.7 | 0.20 | 18.64 | 29,221 | 73.4 | 424 |

## What remains

- `overlapping` needs 7.73 GB, or 12.3 s of the disks. Seed 32 used 15 to 17.5 s of each core: about 8 s of user time, 7 s of system time
  and 1.6 s of steal time. No order of tiles can reach 0.85 with that.
- The median query ends at 71 to 93% of the load.
- The load during a repair takes six times as long, and made 67 hedges. The repair had finished by its end. The cause was not examined.
- Offers still begin with a job's first task on a node, and the simulation of 400 storage nodes was not repeated.
- Layout, codec, I/O scheduler and sharing have only the cumulative figures of [io-scheduler.md](io-scheduler.md).
