# Small queries on 32 cores

## Problem

In `mixed`, the p99 of small queries on 32 cores rose from about 70 to 240 ms while throughput was being
improved ([baseline.md](../measurements/baseline.md)). On 8 cores it stayed near 35 ms.

## Method

The first phase of `mixed` ran for 15 s per variant on 32-core Zen 5 virtual machines, with a temporary log
of each small query's steps, and without verification. A run has 300 small queries, so its p99 rests on three.
Hosts differed in how much CPU time they withheld; compare only within a table.

## Cause

A small query passes through the storage nodes' event loops about ten times, and each pass took 20 to 100 ms.
Planning and the work itself took 1 to 5 ms. Scheduler traces showed those loops in uninterruptible sleep for
37% of the time, woken by threads of large queries, and the profile showed `munmap`. A loop that maps or unmaps a
block waits for the process's address-space lock, which passes through threads that first wait milliseconds
for a processor. Each member of a shared scan took that lock three times for its stack, and scans had become larger.

The three earlier guesses were wrong or indirect: planning memory played no part, and the p99 of 451 ms
became 461 without `SCHED_BATCH` and 501 without the lower priority.

| Variant, each added to the previous one | GB/s | p50, ms | p99, ms | Peak of a node, MiB | Kept |
|---|---|---|---|---|---|
| Boost.Context instead of `swapcontext`, which took 1% of the profile | 95 | 79 | 358 | 167 | yes |
| Reuse fiber stacks | 115 | 39 | 183 | 166 | yes |
| Evict free blocks with `MADV_DONTNEED` and reuse their addresses | 103 | 30 | 149 | 166 | yes |
| Free blocks may fill unused parts of the query pools (commit 5853a84) | 110, 120 | 32, 30 | 150, 159 | 283, 277 | no |

The last variant avoids five of six page faults. It gained nothing in two further pairs of runs either
(72 and 92 GB/s with it, 87 and 95 without), and it uses up slack in the memory budget.

## The loop's own work

The loops still use 30% of a core, over half of it in the kernel for partials and wake-ups, and in bursts: all members
of a scan end together. Three alternating runs of each variant:

| Variant | GB/s | p90, ms | p99, ms | Kept |
|---|---|---|---|---|
| One batch of posted functions between two polls | 113, 114, 113 | 78, 79, 86 | 126, 144, 123 | |
| A: up to four, so a reply leaves in the turn that read its request | 107, 113, 120 | 74, 68, 73 | 156, 145, 123 | yes, for the p90 |
| A, and 128 instead of 512 KiB per socket and turn | 110, 108, 115 | 53, 61, 62 | 122, 135, 150 | for writes |
| B: A, and 12 instead of 16 threads per storage node | 115, 115, 117 | 46, 39, 48 | 103, 100, 92 | yes |
| B, and nice 19 instead of 10 | 105, 107, 115 | 54, 39, 43 | 112, 79, 79 | no |

With 128 KiB for reads too, a small query's partial took up to 120 ms to reach its merge, probably behind bulk data in the
receiver's socket buffer. Limiting only writes was not timed by itself; with B it gave a p99 of 71, 99 and 111 ms on two
busier hosts. With 12 threads the cores are 91% busy instead of 95%, at equal throughput, and a single scan takes as long
as before (87 and 89 against 88 and 84 ms). Nice 19 would let ingest and other processes starve large queries.

Two runs had a p99 of 450 and 570 ms in which the server's time was under 60 ms. In the one with a log, the slow queries were
its first ones, and all reached the gateway together, which points to a client process that was still importing. The benchmark now
waits for its client processes.

## Not done

Moving bulk transfers to a second thread would remove half of the loop's work. A node here scans 28 GB/s,
several times what its disks would deliver in production, so the added locking did not seem justified.
