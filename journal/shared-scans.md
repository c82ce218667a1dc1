# Shared scans

## Problem

In a profile of the `mixed` load at commit cea431d, reading, checksums and decompression took about
40% of the cluster's CPU time. Boxes cut through chunks, so queries read 1.43 times what whole tiles
would, and about seven running queries needed each segment.

## Mechanism

Only the last option was built. The others were rejected on estimates.

| Option | Estimate |
|---|---|
| A cache of decompressed chunks | A 512 MiB node holds two segments at most. Memory delivers 3.5 GB/s per core with 32 cores busy, which is slower than decompressing. |
| One thread per task, with a shared ring of chunks | Chunks cross between cores. Tasks on a corner of a tile run up to 100 times faster than whole ones, so they either wait or drift apart. |
| Threads that hand over a lock | A row of chunks is 35 us of work, and a wake-up costs about that in a virtual machine. |
| **Fibers on one thread** | No lock and no shared memory: a member borrows from the slots of the others, which are suspended. A fiber can move to another thread when it blocks. |

## Attempts

All on 8 virtual cores beside other builds, with 256 days. "Decompressed" is the share of the needed
chunk bytes that queries decompressed themselves; it repeats within about 0.02. "Batch" is the 40
queries of `shared-scan`. Each row changes the first one only.

| Variant | Batch | `mixed` | Kept |
|---|---|---|---|
| Preferred replica, queues of 64, 12 members | 0.27 | 0.44 | |
| 24 members | 0.29 | 0.43 | yes: logs show up to 23 candidates |
| 24 members, and start the job's task with the most partners (commit 506711e) | 0.29 | 0.45 | no |
| 24 members, and wait for memory while the processors are busy | 0.28 | | yes |
| 24 members, and twice the combine pool | 0.30 | | no |
| The last two together | 0.25 to 0.29 | | no |
| 24 members, and an idle replica takes all that it can, not one task per job | 0.31 | 0.40 | no |
| 24 members, and an idle replica takes nothing | 0.27 | 0.45 | no |
| 24 members, and nodes of 4 GiB | 0.21 | 0.41 | |

The guess that a better order or better stealing would reach 0.25 was wrong: only memory made a
difference beyond the noise, so the two kept changes rest on reasoning, not on these numbers. A log of
every scan showed two phases. In the first, scans have about 10 members and the work pool is full,
since a task reserves 1.4 to 4.6 MB, of which 0.8 MB is for remote replies that it rarely needs.
In the second, scans have 3 or 4 members: the queries with large partials remain, and the combine pool
lets each open only a few result segments. Members also cover different parts of a tile.

## What sharing alone gained

Halving the decompressed bytes first gained only about 5% of CPU time, within the noise of that
machine. Three costs had risen:

| Cause | Evidence | Change |
|---|---|---|
| Tasks last longer, so they were hedged | 74 hedges in 262 queries, against 2 to 6 | No early hedge on a node with concurrent scans: 0 to 2 |
| The thread's CPU clock was read at each switch | 1.5% of the profile | Elapsed times below 200 us count as CPU time |
| Members displace each other from L2 | `reduce_time` rose from 6 to 11 ps per byte | `regrid` passes on its rows after each input buffer, and reuses 10 KB instead of filling 120 to 250 KB |

These three, and fewer threads in local clusters, were measured only together: `mixed` on 8 quiet cores
rose from 11.3 to 12.4 GB/s (commit 2017e8e) to 16.6 (commit 2f4d99a), in runs that did not alternate.
With 3 instead of 8 threads per node, the decompressed share of `mixed` fell from 0.51 to 0.46.
