# Sharing filters between the members of a scan

## Problem

`mixed` ran at 0.99 times the rate of ab8f75c, against a goal of 1.5. **The goal is still missed: the changes below and
the faster decoder and regrid together gave 1.26, and 1.35 to 1.39 with fewer checkpoints.**

A profile of the nodes at 6f07657 (8 busy cores, AVX2) gave 18% to reading and decoding, 11% to selecting quality levels,
11% to each member's copy, validity pass and mask, 24% to the regrid, 4% to the time mean and 11% to the event loops.
The Python clients took 3% of the machine. Scans had 4.4 members.

The decompressed fraction of `shared-scan` had risen from 0.19 to 0.37. One cause, found by reading the code: each member
whose mask differed from that of the chunk's first reader evaluated, and counted, the quality levels again. Such a
member now lends its own selection. `shared-scan` was not run again.

## The opportunity

A throwaway model ran the closed loop on one server that knows all tasks. Cells are fractions of the selected bytes.

| Order of scans | Members | Union of all | Per mask | Per mask and resolution |
|---|---|---|---|---|
| Circular | 9.9 | 0.21 | 0.43 | 0.65 |
| Oldest job first | 10.3 | 0.21 | 0.44 | 0.66 |
| Tiles by response ratio, as on cold disks | 9.6 | 0.23 | 0.48 | 0.68 |
| Most members first | 6.7 | 0.31 | 0.56 | 0.76 |

## Mechanism

| Option | Assessment |
|---|---|
| One pipeline for the union of the regions | Not built. It needs a plan and memory of its own, and a member that leaves the scan has no source. |
| **A wider member pushes its rows into the pipelines of narrower ones** | Each stream counts its received rows, and accepts the next ones from anyone. The source skips what is no longer needed. A member that ends, fails or leaves needs no recovery. |
| Reading another member's rows in place | Only for equal widths. Others need a row stride in every kernel, so their window is copied into the input buffer of a suspended member. |

Filters match by their compiled parameters, and a regrid by the taps of each target cell, so a cell that a box edge cuts is
never shared. A follower's statistics include its skipped rows at the leader's rate: placement would otherwise take
its filters for free, and nodes with less sharing would look slow.

The first version added virtual functions to `stream/filter.h` and `stream/pipeline.h`. Separate interfaces replaced them
to avoid recompiling 150 files on a saturated machine.

## Order and memory

The real scheduler ran this load in a modified copy of the simulation: 4 nodes with 12 threads on 29 cores, and a
cost per scan from the unions above. Means of two or three seeds; differences below 2 GB/s are noise.

| Variant | Members | Union | GB/s scanned |
|---|---|---|---|
| Before | 3.0 | 0.50 | 55 |
| Oldest job first, 4 offers, a burst of 0.5 s per job, waiting for memory (commit cea6d47) | 4.3 | 0.42 | 59 |
| That without the burst | 3.0 | 0.52 | 55 |
| With a burst of 0.1 s (the longest query takes 9 s instead of 3) | 3.9 | 0.44 | 59 |
| Largest sum of waiting times first; oldest task first | 4.0; 3.9 | 0.46; 0.45 | 57; 58 |
| Moving tasks to a replica on which their job has none queued | 5.0 | 0.39 | 61 |
| Delaying the scans of young jobs | 4.7 | 0.40 | 60 |
| 9 threads per node | 5.0 | 0.39 | 60 |
| A combine pool of 130 instead of 89 MiB | 5.1 | 0.37 | 62 |
| 8 threads and unlimited pools | 6.9 | 0.29 | 69 |
| No moves at all | 2.6 | 0.53 | 50 |

The guess that the order alone would reach ten members was wrong. Combiner memory limits the queued tasks, and 48 running scans
leave few waiting.

A task also reserves less: its partial replaces its source's memory, and the regrid and the time reduction have smaller output
buffers. By calculation, that is 1.3 instead of 1.8 MB for a tile at 0.5 degrees, and 1.8 instead of 3.3 at 0.25.

## Result

The first phase of `mixed` on 32 idle cores with AVX2: 1,024 days, 20 s, one run each, in this order. The candidate is commit cea6d47 with the
integer regrid and stored validity bitmaps. Digests were equal between all its variants, but not checked against the reference.
Rates vary by about 5%, and the host delayed some of the first six runs.

| Variant | GB/s | GB per CPU second | Read over selected | Small p99, ms | Longest query, s |
|---|---|---|---|---|---|
| ab8f75c | 76.2 | 2.71 | 0.154 | 47 | 5.6 |
| Candidate | 95.7 | 3.53 | 0.072 | 59 | 2.2 |
| With 8 instead of 12 threads | 106.8 | 4.18 | 0.064 | 36 | 2.0 |
| With checkpoints every 1 s instead of 0.1 s | 104.9 | 3.74 | 0.072 | 53 | 1.9 |
| A: that, and a fifth instead of a third of the combine pool for checkpoints | 102.8 | 3.59 | 0.072 | 49 | 2.7 |
| A with 9 threads and twice as many block sizes | 101.8 | 3.83 | 0.062 | 39 | 1.5 |
| A with the earlier order of scans | 106.5 | 3.80 | 0.090 | 61 | 3.2 |
| A without shared filters | 94.4 | 3.36 | 0.073 | 43 | 2.9 |
| ab8f75c, queries of seed 4 | 77.2 | 2.71 | 0.153 | 55 | 5.9 |
| A, seed 4 | 107.6 | 3.77 | 0.079 | 55 | 1.9 |

Shared filters gain about 9%. The new order reads a fifth less and shortens the longest query, but **showed no gain in throughput**,
unlike in the simulation. A likely cause is that more members displace each other from an L2 cache of 512 KiB. The pool shares,
block sizes and thread count were left as they were.

The uneven users of `mixed` then gave a fairness index of **0.91**, against 0.96 at 6f07657 (128 days, seed 5, 8 very busy cores,
one run each). The new order was therefore removed again. It is only a suspect: shared filters also favour a user with many
overlapping queries, because slots are shared equally and the index counts selected bytes. Fairness was not measured after the removal.

Two further changes passed the unit tests but were not timed, and were dropped: equal input buffers for all members, so that
they use one cached block, and decoding straight into a leader's buffer when only its followers need the chunk.

What remains, in percent of the nodes' time: regrid 28, decoding and selecting 17, reading and checksums 8, copies of values and
bitmaps 11, event loops 8, the time mean 4, and reading the clock 2.

## With the partial store

Shared filters were to be removed if they gained under 10% beside the store. They stay. These are the CPU seconds of four storage nodes
of one thread on a busy machine, for the 120 large queries of `mixed` on 256 cached days, 40 at a time, with three seeds. The answers
were not verified. One thread per node gives scans more members than twelve do, and the store served only 6 to 10% of the bytes.

| | With shared filters | Without | More CPU time without |
|---|---|---|---|
| `"cache": false` | 18.4; 16.9; 19.5 | 21.9; 20.4; 22.9 | 19%; 20%; 17% |
| With the store | 21.4; 19.5; 23.2 | 23.2; 21.5; 27.9 | 8%; 10%; 20% |
