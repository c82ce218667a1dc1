# False suspicion, and tasks for empty replicas

## Problem

At ddc321e, 40 jobs on 400 storage machines with hard disks reconnected 172 times without a fault, and a scan during the
repair of a rack took over 3.6 times as long. Reproductions on one machine had shown three causes:

1. Scans evicted the program's pages. The network thread then waited up to 0.9 s for a page fault behind shard reads,
   and 0.03 s with the files locked.
2. A coordinator gave up when any two of its nodes were suspected for 250 ms, whether it had 4 or 432.
3. Tasks went to every holder of a moving group. A new replica read its input remotely, and also queued a repair of
   each absent shard beside the group's copy.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What to lock | `mlockall` would also pin heaps and thread stacks, and need a limit as large as the budget. | The file-backed segments of the program and its libraries: 30 MB. That is half of the smallest budget, so nodes below 1 GiB lock pages when they first use them. |
| When a gateway is isolated | A fraction of the job's sessions would still move a regional job with two late nodes. | A quarter of all peers that the gateway monitors. With up to eight peers, that is the old rule. |
| When one unreachable node moves a job | Always, as before | From a sixteenth of the peers on. Below that, the other replicas take its tasks. |
| Which holders are complete | `former_replicas` also lists the targets of interrupted moves. Replica reports would be exact, but gateways do not cache them. | The first two former replicas, less the excluded ones. Remote reads try those first, and then the rest. |

Files that are written during a move exist only on the current replicas. If a former one gets such a task, it reads remotely.

## Measurements

One run each, on a loaded 32-core machine. 20 storage nodes with limited disks and links eight times slower; two are killed.

| Scan | ddc321e, s | Now, s | Read remotely: ddc321e; now |
|---|---|---|---|
| Healthy | | 5.9 | |
| Without repair | 6.6 | 6.9 | 0; 0 |
| During the repair | 14.1 to 16.8 | 7.7 | 5%; 0.008% |

That is 1.30 times the healthy scan, of which 1.11 is the loss of a tenth of the nodes. The repair copied 117 MB during
the scan, and no node logged an absent shard.

In the simulation, pausing three of 60 nodes for 2 s moves no client. Four batches of 40 jobs on 32 processes with
saturated disks had no reconnection, but neither had two of ddc321e there. **The 172 reconnections were never
reproduced**, so only a run on 400 machines can confirm the remedy. The first query of a cluster has a further suspect:
each of its 32 combiners accepts 400 TLS handshakes of a few milliseconds each on its network thread.

## What the run on 400 machines still showed

The gateways' logs separate four effects. The reason "no response for 1000 ms" came from the run with a real fault.

| Symptom | Evidence | Cause | Change |
|---|---|---|---|
| 1 and 9 reconnections in the brief's query | Nine partitions on nine gateways ended at an age of 6.3 to 6.5 s, and their successors began at once | They counted as slow. That age is three times the 2.1 s of the first partitions, which had shared the link with few others; their own peers needed 12 s. | A connection is judged by those that did not start before it |
| Up to 17 reconnections in 7,200 small queries, and 5 in 40 jobs | They came 50 to 400 ms into a query, mostly at two gateways while the 40 jobs started | A gateway lost the comparison of health checks after 25 to 45 ms | It has at least 100 ms. Leaving a paused gateway takes about 70 ms longer. |
| A p99 of 327 ms after the faults | 30 reconnections are 0.4% of the queries, and one for each client that had chosen the lost gateway before any knew of it. Another 0.4% took 260 to 300 ms on their gateways, also without faults, and almost none 120 to 250. | A task moved to an idle node, but finished on the first. Its measurement came before its partial, and the job then awaited that of the second node for 250 ms. | The measurement is kept. Python checks the shared list of failed gateways before each request. |
| 123 to 1,017 retried tasks per load | Up to four samples of the hosts per load were 0.2 s late. A node that loses its session loses its whole queue, of up to 128 tasks per job. | Not determined: a pause above 190 ms, or the replacement of a slow combiner, which is a storage node at 0.5 degrees | The timeout grows with the ping interval, to 560 ms from 375 peers. A replaced combiner's unstarted tasks are queued again. The log names each reason. |

| Change | Method | Before | Now |
|---|---|---|---|
| Kept measurements | Runs of 3,000 small queries beside a scan, on 8 nodes and 3 cores of a busy machine: queries above 200 ms | 4, 4, 2, all near 275 ms | 0, 0 |
| Longer timeout | Simulation of 400 nodes and a job of 32 s, with 20 pauses of 400 ms: retried tasks | 24 | 0, in the same time |
| Slow connections | The model of `partition_table_test.cc`, with a gateway 2, 5, 20 and 1,000 times slower: seconds | 38.1, 39.3, 40.7, 41.2 | 38.1, 39.3, 40.7, 41.1 |

The false moves of both kinds were not reproduced on one machine; a unit test replays the order of the partitions. In the model, a gateway with a fifth of the others' share of a full link still
causes moves. Moving connections only in the job's tail was tried: two connections with a stalled gateway then took 366 s instead of 215.
The requeuing was not measured. Applied to combiners on compute nodes too, it raised their peak memory in the simulation, so it covers storage nodes only.
