# Recovery of running queries

## Problem

A fault at 70% of a 20 s scan may cost 5% in re-read bytes and 2 s, in any role, also when the result is one
segment. Messages are lost when a connection breaks, and a paused node returns with old state.

## Options

1. **Reliable sessions** with acknowledgements, retransmission and reconciliation, plus a takeover protocol for a
   new coordinator. Not built: it has several recovery paths, each rarely exercised.
2. **End the session on any doubt.** Chosen. The worker keeps what it has under the job id, and the next session
   starts with a list of it. A lost message, a wrong suspicion, a lost combiner and a new coordinator all take
   this path. Correctness rests on two local rules only: a combiner holds disjoint subtrees, and a coordinator
   delivers only the next sequence number.

Worst simulated cost over kill, pause and partition of each storage node and of the coordinator, for a tiled and
a single-segment result (`simulate scenario faults --nodes 7`, 1,024 tasks). The first two rows disabled
`start_checkpoints` and `can_become_orphan`.

| Mechanisms | Storage node or combiner | Coordinator |
|---|---|---|
| Without checkpoints | 70% re-read, 18.6 s | 0%, 0.2 s |
| Without orphans | 5.3%, 1.3 s | 3.0%, 0.7 s |
| Both | 2.9%, 0.7 s | 0%, 0.3 s |

Measured on 4 + 3 real processes, once each, with disks limited to 250 kB/s for a scan of 22 s. All results
equalled the fault-free one.

| Fault | 8 result segments, 1,024 tasks | 1 result segment, 511 tasks |
|---|---|---|
| Combiner killed | 0.6%, 0.1 s | 2.9%, 0.9 s |
| Combiner paused | 0.8%, 0.1 s | 1.9%, 0.3 s |
| Coordinator killed | 0.0%, 0.1 s | 0.1%, -0.2 s |
| Coordinator paused | 0.1%, 0.1 s | 0.1%, 0.1 s |

## What went wrong

- A second copy is not enough against one faulty node. A coordinator that was cut off from both the combiner and
  its checkpoint node finished correctly but re-read 74%. A gateway that loses two nodes now assumes that the
  fault is its own and lets the client resume elsewhere: 1.0% and 0.3 s.
- Two of the first 6,000 seeds failed a job with unreadable segments under a single fault. They passed after that
  change and one to the choice of a retry's node, but the cause remained: 32 of 100,000 seeds failed alike. A gateway
  that reached no replica kept retrying a compute task on itself. Such a task now goes to any other node first, even
  against its explicit placement.
- Five of those 100,000 seeds held memory beyond their reservations. A restored subtree replaced descendants that were
  still being merged, and their slots were released at once. The subtree now waits for those merges.

## A combiner that cannot reach its checkpoint node

`test_combiner.py[partition_from_odd_peers]` failed once under load, with an unknown assertion. In ten runs at a load
of 15 to 20 on 8 cores it passed, but the large query reread up to 0.14 of its input (limit 0.25), the others at most
0.02. All checkpoints of a segment went to one node. If that link was cut, the combiner merged without checkpoints
until the failure detector reported a second link, and its exclusion lost that work. Load lengthens the detection.

A round of checkpoints now goes to the first of three candidates that has confirmed its earlier ones. Simulated reread
fractions, with 4 storage nodes, 256 tasks in about 2 s, and a `heartbeat_timeout` of 500 ms:

| Cut links of the combiner | Before | After |
|---|---|---|
| Checkpoint node | 0.125 | 0.117 |
| Checkpoint node and one more | 0.326, 0.319 | 0.111, 0.102 |
| All storage nodes | 0.223 | 0.223 |

Restoring from the excluded combiner would lose nothing, but costs another detection time whenever its successor cannot
reach it either. It was not built. That this defect caused the one failure is likely, not proven.

## Measurements that arrive after the result

A task's measurement goes straight to the coordinator, and the report of its partial through the combiner. Under load
the second path won, and the statistics lacked the task. The job now waits for the measurements of its finished tasks,
each for at most `heartbeat_timeout`. Waiting for every started execution would wait for those that lost to a hedge.

## Combiner memory

Partials could wait on their producers until a combiner pulls them. Then the producers' pools can fill with
partials whose siblings cannot start, across several jobs, which is a deadlock. Merging pairwise where partials
are produced has the same problem and connects every pair of storage nodes. Instead, a segment reserves its slots
before any task starts, and tasks take slots in order. Once all started tasks have finished, the merged prefix
holds one subtree per set bit of its length, so log2(tasks) + 2 slots always leave room for the next task and a
hedge. The cost is that a queued task holds a slot that it does not use yet.
