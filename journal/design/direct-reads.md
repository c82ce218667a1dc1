# The path from the disk after format 3

## Problem

At ddc321e, over half of a one-core storage node's CPU time was in the Linux kernel, and limited disks got requests of 0.5 MiB.
[Format 3](shard-format-3.md) and [the fused path](fused-path.md) have changed both sides since. The guess was that the kernel's share had
grown, that a layered shard was loaded in 4 KiB folios, and that direct reads would close the gap to the target. None held, except for the start of a layer.

## Method

Cold monthly means with `quality_level >= 4` on two storage nodes, with the data of `bench/scenarios/monthly_means.py`: 256 generated days (5.0 GB selected)
and 91 real ones (7.4 GB). Each node had control groups for its disk and for 1,280 MiB of memory. Before each query, the shards were evicted and the
group's page cache was filled with a sparse file, so loads had to reclaim pages. All builds gave equal checksums of the means.

## Where the time goes

A 32-core machine with a load of 70 to 110; medians of five queries. "Now" is 89b0e26.

| | Generated: ddc321e | Now | Direct | Real: ddc321e | Now | Direct |
|---|---|---|---|---|---|---|
| User; kernel seconds | 1.51; 1.39 | 1.26; 0.43 | 1.21; 0.19 | 1.19; 0.81 | 0.62; 0.30 | 0.59; 0.14 |
| MB from the disks; over those needed | 1,100; 1.14 | 570; 1.02 | 562; 1.00 | 419; 1.17 | 143; 1.08 | 138; 1.05 |
| Disk requests; MB each | 2,135; 0.52 | 446; 1.28 | 376; 1.49 | 1,173; 0.36 | 201; 0.71 | 159; 0.87 |
| Read calls | 108,934 | 20,782 | 1,124 | 76,454 | 10,632 | 530 |

- The upper layer ends the file, so it is loaded in huge pages from its first multiple of 2 MiB on. Only the bytes before that, and a tail of under 1 MiB, take
  `POSIX_FADV_WILLNEED`, which is 2.6% of the samples. Read-ahead does not pull in the lower layer, which precedes it.
- On generated data, the copy from the page cache has 7% of the samples, the disk threads 6%, and the copy from a series' buffer at most 6%.
- Without the refill, the first copy has 13%. Reading freshly loaded pages gave 0.5 GB/s in a small test program, and 7 to 10 GB/s afterwards. The virtual machine
  probably faults free memory in from its host, so a profile with an empty cache overstates the kernel's share.

## Direct reads

Commit c454256 holds a prototype. The disk's threads read up to 2 MiB with `O_DIRECT` into a ring buffer of 384 MiB, in the order of the I/O
scheduler, and all readers copy their frames from there without system calls or series buffers. It has no memory budget, error handling or rule for which scans use it, so it
bounds the gain from above. io_uring was not built: all of the prototype's `pread` calls take 2.3% of the samples.

CPU seconds of the storage nodes, with two worker threads each, on a 32-core machine that ran only these two datasets. "Now" is b6f42b9, and the seed is new. The builds
alternated in three rounds, and each figure is the median of three queries.

| Data, regrid ratio | ddc321e | Now | Direct | Gain now | Direct by itself | Gain without any kernel time | Target |
|---|---|---|---|---|---|---|---|
| Generated, 4 | 2.56, 2.72, 2.89 | 1.59, 1.68, 1.71 | 1.45, 1.51, 1.56 | **1.6** | 1.09 to 1.11 | 2.0 | 3 |
| Generated, 50 | 1.98, 2.09, 2.12 | 1.13, 1.26, 1.27 | 1.03, 1.18, 1.12 | **1.7** | 1.07 to 1.14 | 2.1 | 3 |
| Real, 4 | 1.78, 1.85, 1.93 | 0.64, 0.75, 0.74 | 0.62, 0.67, 0.65 | **2.5** | 1.04 to 1.13 | 3.2 | 4 |
| Real, 50 | 1.06, 1.13, 1.16 | 0.51, 0.53, 0.56 | 0.44, 0.49, 0.47 | **2.1** | 1.07 to 1.19 | 2.8 | 4 |

**The page cache stays.** A tenth of the CPU time would cost a second cache inside the budget, as large as the prefetched input, and a repeated query would read the
disk again. **The targets are missed, and the disk path cannot meet them:** the kernel has 18 to 30% of the time, the network included. On generated data, the four
largest functions that decode, regrid and accumulate have 47% of the samples.

| Other attempt | Result |
|---|---|
| Software prefetch of the next frame from its series' buffer | The copy fell from 5.8 to 4.4% of the samples, and the prefetches took 1.2%. |
| Software prefetch in the prototype, which the tables include | Within the noise |
| No activation of prefetched pages | Within the noise; `madvise` and `munmap` have 2% together. |
| Copies that are aligned to 64 bytes or to pages | 6.8 to 9.9 GB/s against 7.1 to 9.8 in the test program |

## Limited disks

The limit is the needed bytes over the disks' rate. The short datasets also ran with both limits scaled down, so that a query's fixed time counts less.

| Load | MiB/s; requests per second | Seconds | Over the limit |
|---|---|---|---|
| `full_size --days 128 --storage 2 --resolution 0.05`: `brief`, `monthly`, `mean` | 150; 200 | 3.59, 3.57, 3.59 | **1.03** |
| Generated | 150; 200 | 2.00, 2.05 | 1.12, 1.15 |
| Generated | 60; 80 | 4.86, 5.04 | 1.09, 1.13 |
| Real | 150; 200 | 0.74, 0.83, 1.62 | 1.8 to 4.0 |
| Real | 30; 40 | 2.54, 3.02, 3.20 | **1.24 to 1.56** |
| Real, direct | 30; 40 | 2.39, 2.41, 2.85 | 1.17 to 1.39 |

The first row uses the 1,092 MB that the queries read. The scenario's own `needed_bytes`, which comes from one probe query, was 1,256 MB in that run and 1,092 MB in another.
Without a limit, these loads took 0.45 to 0.79 s in eight runs, and 2.3 to 12.9 s in nine others while the machine's shared disk was under I/O pressure. Two
profiles of those show 92 and 99% of waiting for the disk.

**Real data miss the target of 1.15.** Their 60 upper layers average 2.2 MB, and each takes a request for its header and about two for its frames. At 0.70 MB per request, the
limit on requests binds first, at 1.17 times that on bytes. The rest is probably the uneven end of so short a query. Loading the whole huge page in which an upper layer
starts would save up to one request per shard, but would read up to 1 MiB of the lower layer; it was not built.

### Fewer requests for headers

A shard that is still open now needs no request for its header, and a scan reads a file of up to 1 MB with its header. These are two runs each of the real data at
a ratio of 50, with 30 MiB/s and 40 requests per second, on a loaded machine. The limit is 2.05 s for 129 MB.

| Build and state | Requests | Seconds | Over the limit |
|---|---|---|---|
| Before (six runs) | 186 to 187 | 2.36 to 2.49 | 1.15 to 1.21 |
| After a restart of the nodes | 183, 181 | 2.37, 2.37 | **1.15, 1.16** |
| Shards that the node has opened before | 153, 165 | 2.21, 2.28 | 1.08, 1.11 |

The time is that of the requests, so a first scan stays at the target's edge: 60 headers and about 120 requests for frames, where 1.15 allows 188 without any tail.
Requests for pages of 4 KiB end at 1 MB, so fewer would need an upper layer that starts at a multiple of 2 MiB. Scans now leave headers [in the page cache](small-reads.md).

## Not measured

One-core machines, real hard disks, and a host whose memory is too fragmented for huge pages. If a run at full size still shows requests under 1 MB on generated data, or
over a third of the time in the kernel, check the last one first: the prototype does not depend on huge pages for its request size.

## The first query after the ingest

At full size it took 19.6 s instead of 10.4. For 11 s, each node read 265 MiB/s with 47% of its time in the kernel, and then it approached the usual 550 MiB/s and 25%. User time per byte was the same throughout.
The slow part is 2.9 GB, the share of the page cache that scans may fill, and the disks supplied every byte, so that cache had been empty.

The likely cause is the virtual machines: they report free pages to their host, and the first access to such a page faults there. On one such machine, the first cold scan after an ingest took 3.8 CPU seconds, and the
next two 1.9 and 1.8. Over the three, the copy from the page cache had 35% of the profile, against 12% for cached data. Nothing was changed. A scan that recycled a small part of the cache would avoid most of it,
but a repeated scan would then never find its input there.

The counters also show that an idle storage machine spends 5 to 6% of its time outside nearcut. The tunnel thus takes only about 4 points during a mean, and about 10 beside 40 jobs.
