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

## A limit that does not depend on the processor

A member left its scan after 10 ms plus 2 ns of CPU time per byte. Under ThreadSanitizer every member
exceeds that, so nothing was shared. The limit is now six times the measured cost per byte of loading
chunks plus that of the fastest member's filters. The median would let many slow members keep a fast
one. A test with an injected clock also showed that the first member to end freed its last chunks
before the others could borrow them.

## More members in each scan

These runs use 128 days in segments of 16 days, which gives the tasks and partials of the full
benchmark with a quarter of its bytes. The 8 cores had a load of 40 to 70, and each cell is one run, so
differences below 0.03 are noise. "Closed loop" runs the large queries of `mixed`.

| Limits lifted | Batch | Closed loop |
|---|---|---|
| None | 0.31 | 0.53 |
| Tasks never move to an idle replica | 0.29 | 0.57 |
| That, and 4 times the work pool | 0.30 | 0.54 |
| That, and 8 times the combine pool instead | 0.19 | 0.57 |
| All three, and 40 members | 0.09 | 0.53 |

The batch needs about 550 MB of combiner slots and had 200 MB, so each job showed the nodes only a third
of its tasks. The closed loop is limited by the order of scans instead.

| Variant | Batch, seeds 1 and 3 | Closed loop | Kept |
|---|---|---|---|
| All changes | 0.24, 0.23 | 0.41 | |
| Without the larger combine pool (45% instead of 23% of a storage node's pools beyond 192 MiB) | 0.28, 0.27 | | yes |
| Without starting the group that has the largest sum of waiting times | 0.24, 0.28 | 0.51 | yes |
| Without moving tasks only to replicas with a free processor | 0.21, 0.23 | 0.42 | no |

A task also no longer reserves 768 KiB for remote replies from a run that its node stores. Alone that
gave 0.29 instead of 0.31; it lets scans of 32 members fit the work pool.

A throwaway Python model of the pools and queues gave 0.24 to 0.31 for three seeds of the unchanged batch.
In it, no order of scans gained more than 0.02, and neither did joining a running scan. Granting slots
and starting scans in one global tile order gave 0.17, but more than doubled the tail latency of short
queries in the closed loop. Releasing combiner slots as partials merge gained 0.01 to 0.04. It was not
built, because hedged attempts use those slots.

## The time that remains

The full benchmark at commit 4f7ed30, as four concurrent instances on 8 cores each of one AVX2 machine.
Medians and ranges of three rounds:

| Variant | Decompressed | Throughput over single | GB/s |
|---|---|---|---|
| Each member has its own input buffer | 0.20 | 1.49 (1.35 to 1.66) | 17.2 |
| Members pass one buffer on | 0.20 | 1.49 (1.39 to 1.58) | 17.8 |
| The same with seed 3 | 0.21 | 1.50 (1.23 to 1.51) | 17.2 |
| Seed 1, and no more scans than CPU permits | 0.18 | 1.56 (1.51 to 1.75) | 18.8 |

Both changes were kept. In a profile, passing the buffer on lowered the copy into it from 8.8% to 5.7%.
`std::ranges::copy` copied partials byte by byte, which was 4% of the profile with 16-day segments.

Reading is about 40% of the CPU time of these queries alone, so sharing all of it would gain at most 1.7
times; anything more comes from cores that single queries leave idle. Members also displace each
other's accumulators and bookkeeping from L2: functions that only pass buffers on take 10% of the
batch's profile. Not tried: letting members of equal width read one band of rows without a copy
(5% of the profile), and a fiber switch without a system call (2%).

With both changes and the other cores idle, commit 4566a44 gave 0.19, 1.70 (1.56 to 1.77) and 28.4 GB/s.

## Members on the fused path

Sixteen main jobs with random boxes of 100 to 170 by 200 to 340 degrees, and targets of 0.5, 1 or 2 degrees, ran at once on 128 cached, generated days.
Figures are from two storage nodes of two threads on a busy machine, in four alternated runs, the last under `perf`. Answers were not verified.

| Masks | Commit | GB per CPU second | GB read | GB decompressed |
|---|---|---|---|---|
| All `quality_level >= 4` | ddc321e | 9.8 to 10.6 | 0.56 to 0.59 | 2.7 to 2.9 |
| | 7d352d2 | 10.1 to 10.8 | 0.35 to 0.38 | 5.4 to 5.6 |
| 4 of them `quality_level >= 3` | ddc321e | 8.1 to 8.8 | 0.57 to 0.59 | 3.6 to 3.8 |
| | Before 7d352d2 | 5.2 to 5.6 | 1.31 to 1.41 | 10.1 to 10.7 |
| | 7d352d2 | **5.3 to 5.9** | 0.88 to 0.92 | 10.3 to 10.9 |

With equal masks, decoding in each member loses nothing against 0.2.0. **With mixed masks the rate is 0.68 of it.**
`StripBand::add_chunk`, which unpacks a band, then takes 24% of the time, or 1.0 of 4.2 CPU seconds, against 0.3 with equal masks.
`select_levels` and copies add 0.6. In 0.2.0, decoding and selection took 0.3 s for all members together.

The first guess was that members with `>= 4` lose by borrowing frames of both layers. When they refused those and read the upper
layer themselves, the rate was 5.8 to 6.0 against 5.0 to 5.9 in the same runs, and they read up to 8% more. That was not kept.
So the cost probably lies in the members with `>= 3`, each of which decodes two layers and the quality.
They would have to share an unpacked band, which is not built.
