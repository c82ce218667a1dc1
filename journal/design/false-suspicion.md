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
