# CPU permits and thread priorities

## Problem

Work is a blocking function, so each unit needs a thread. The operating system shares processors
equally between threads, not between users, and it lets a small query wait behind large ones.

## Choice

Only `worker_threads` threads hold a permit. The check for a handover is two relaxed loads per
buffer; the scheduler's 25 ms tick sets the flag, so work reads no clock. A small query takes its
permit before the preempted thread has yielded, because on a saturated host that thread may not be
running at all.

Permits do not help when several nodes share a host, so threads of large queries also get a lower
priority.

## Measurements

Four storage and three compute nodes on one 8-core machine that was also compiling (load average
about 30), so only the ratios are meaningful. 40 large queries ran in a closed loop while one client
sent small queries in turn; two alternating runs of 5 s each.

| Large work | `worker_threads` | p50 (ms) | p90 (ms) | Maximum (ms) |
|---|---|---|---|---|
| nice 0 | 8 | 94, 147 | 124, 198 | 199, 230 |
| nice +10 | 8 | 46, 50 | 85, 94 | 119, 182 |
| `SCHED_IDLE` | 8 | 34, 35 | 56, 62 | 155, 131 |
| nice +10 (run afterwards) | 2 | 32, 27 | 49, 44 | 67, 68 |

`SCHED_IDLE` was not chosen. Its weight is 3 against 1024, so beside any other busy process a worker
that holds the allocator's or the block pool's lock could stall the event loop, which peers would take
for a failure. That risk was not measured.

With autogroup scheduling each node is its own group, and nice values act only within a node. Fewer
threads per node then gain more than a lower priority: nodes that share a host should divide its
processors between them.
