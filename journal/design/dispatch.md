# Dispatch and hedging

## Problem

One query must keep 400 disks or 200 copies busy, a slow node must take less work, and the coordinator
knows neither the nodes' speeds nor what other gateways send them.

## Options

These figures are simulated with the real state machines: `simulate scenario straggler --work-fraction
0.1`, which is 5,000 tasks with regrid on compute nodes, one of them 5 times slower. They are throughput
over the sum of the copies' rates.

| Dispatch | 4 + 3 nodes | 40 + 20 nodes |
|---|---|---|
| Round-robin, bounded only by combiner slots (commit e22f069) | 0.27 | 0.21 |
| By demand | 0.969 | 0.865 |
| By demand, and queued tasks move to idle nodes | 0.983 | 0.866 |
| By demand, moves and hedging (chosen) | 0.996 | 0.969 |

Round-robin also raised a compute node's peak memory from 125 to 510 MiB, because merge trees waited
for the slow copy.

The design started from 8 outstanding tasks per node. That is too few for 16 cores and too many for one,
so demand is a short queue instead: the worker reports each start, and the coordinator keeps 2 tasks plus
a quarter of the running ones queued. The window then grows to whatever the node gives the job. Tasks of a
few KiB finish within a round trip, so they queue up to 4 MiB of input or 16 tasks. A lookahead of 8
waiting tasks per node lets one query use 98% of 400 disks. None of these values was swept.

### On real processes

`./run bench straggler`, one run each, with the two builds and `client-link` sharing 8 cores. The round-robin
build is commit 1ff2fcb with the three changes of e22f069: unconditional demand, hosts in turn, no rebalancing.

| Dispatch | Seconds | Time over ideal | Peak buffered MB | Over a 5,000-segment query |
|---|---|---|---|---|
| Round-robin | 36.5 | 2.91 | 27.5 | 4.25 |
| By demand | 11.7 | 1.13 | 5.2 | 1.14 |

Both ratios of the second row missed their target of 1.10, and the benchmark changed afterwards. Its two equal
copies had measured 1,974 and 2,371 segments/s, so it now takes the median of three rounds. Repeating one query
unchanged raised the summed peaks by 7%, and doubling its length added nothing: a peak is a coincidence of tasks.
The reference is now ten short queries, and the ratio to the first is still printed.

The first slow copy ran 22 times slower instead of 5. It slept every 2 ms, and each sleep's own CPU time was
multiplied too. `worker_cpu_percent` now sleeps once per 0.5 ms of CPU time.

## What went wrong

- Hedging by age alone reached 0.89 with 400 + 200 nodes, since the job took 5 s and waited 2.5 task
  durations at its end. Hedging the last tasks at once, if their node is already known to be slow, gave 0.97.
- With one disk hung, the job did not finish in twice its ideal time, although its tasks were hedged. The
  node was also a combiner, and its roots waited for slots that the hung reads held. Roots now need memory
  but no slot.
- Twelve stalled clients kept a 7.5 s query waiting until they were cancelled, a minute later. Their work was
  evicted, dispatched again at once, and so received its fair share of memory time. Pausing an evicted job
  until its client has caught up gave 15.5 s. Evicting a job's oldest work after 2 s instead of 5 s brought
  that below 13 s.
- On real 256 MiB nodes, a subset of 0.2 to 0.45 s took 59.7, 1.7 and 2.2 s beside 45 stalled clients. Each of them took a
  quarter of the free result pool but at least one frame, so about twelve emptied it until their stall timeout.
  The pool now keeps a frame for each slot, and the eviction time follows the work that an eviction wastes.
  With both changes the subset took 0.5, 0.7 and 0.3 s; they were not measured separately.

Hedging has a budget and needs an idle node, because elapsed time alone cannot tell a slow node from a
busy or rate-limited cluster. A test checks that disks of 2 to 50 MB/s cause no duplicate.

## Measuring the straggler again

| Commit | Time over ideal, rates from the query itself | Rates from solo queries | Buffered bytes over one short query |
|---|---|---|---|
| 4c54ab3 | 0.93 | | 1.17 |
| b795b71 | 1.07 | 1.12 to 1.22 | 1.05 |
| 6462392, copies on their own CPUs | 1.04 to 1.06 | 1.06 to 1.10 | 1.12 |

The first row multiplied CPU time by the slowdown, including time that no sleep followed. Tasks now report their real
sleeps. In the second, the slow copy ran at 138 tasks/s beside the others and 166 alone, probably because a slowdown
multiplies the cost of cold caches. The copies were pinned after that miss; it then ran at 133 and 142.

The first guess for the growth of the peaks was retained partials. Bounding them alone changed nothing (first row).
A storage node's peak rose by one frame whenever a further producer started before the last frame had left. With
producers bounded, it is 720,896 bytes in every run. Shorter queues on slow copies and fewer small checkpoints went in
together with that. A compute node's peak still varies: 0.30 to 0.41 MB for the short query, and 0.42 to 0.60 MB for
the long one, whose merge trees are ten times as large.

### Combiners on the slow copy

The slow copy's peak grew most. It combined as many open segments as the others, and partials keep arriving while it
sleeps. A node whose tasks take over twice as long now gets proportionally fewer segments. Each run is one short and one
long query, on 8 cores at a load average of 14 to 50, where the times say nothing (1.17 to 2.0 times the ideal).

| Combiner choice | Slow copy's peak in the long query, KiB | Buffered bytes over the short query |
|---|---|---|
| Fewest open segments | 610, 598, 583 | 1.10, 1.07, 1.06 |
| Weighted by task duration | 379, 405, 399 | 1.01, 1.03, 1.02 |

### Merges that start before the task yields

On a Zen 5 machine the ratio by the query's own task times was 1.08 to 1.11, above the 1.04 to 1.06 of the first table.
Three builds then ran side by side on 8 cores each, with two long queries in each of three rotations. The host withheld much
CPU time during these runs.

| Build | Time over ideal |
|---|---|
| 6462392, which had given 1.04 to 1.06 | 1.097, 1.092; 1.169, 1.212; 1.115, 1.092 |
| 66a7e51 | 1.102, 1.100; 1.183, 1.232; 1.131, 1.102 |
| Urgent work takes its permit before the preempted task has yielded (commit 435f081) | 1.087, 1.085; 1.147, 1.199; 1.109, 1.089 |

So the machine explains most of the rise, and the code about 0.01. A task here lasts 1.4 ms. The rest of the excess is
probably the wake-up of the next task's thread on an idle virtual processor; that was not measured.

The change was removed again, because it delays small queries. In three alternating runs of the `mixed` load on 32 Zen 5
cores, it raised throughput from 114, 114 and 119 GB/s to 119, 116 and 126. It also raised the median from 22 to 25 ms,
and the p99 from 85, 95 and 102 ms to 102, 100 and 103, where the limit is 100.

## Fairness with shared scans

At b795b71, the user with ten times the queries got 1.85 shares in `mixed` (index 0.94). With more users than slots, a
weight of 4 for each running task gave that user a slot whenever it had none. The first slot now weighs 0.25, a member
of a shared scan is charged 3 / (n + 2) instead of 2 / (n + 1), and first tasks have no priority. Together with other
changes to shared scans, that gave 1.30 shares (0.98). Throughput was 22.8 GB/s before and 19.6 after, in single runs
beside different benchmarks; the cause of that difference was not isolated.
