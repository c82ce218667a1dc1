# The order of jobs on a large cluster

## Problem

At ddc321e, 40 uneven jobs on 400 hard disks took 2.0 times the disks' limit. The median job ended at 67% of the run, and
at most 7 machines read during the last 14 s.

`simulate scenario uneven-jobs` has that load, with the real placement map and a task per run. It reproduced the median, but
**neither the factor 2.0 nor the tail**: 1.05 and 1%. Forcing 112 reconnections on 100 nodes gave 1.08 and 1%. Two causes of the factor are known:

- Requests of 0.5 MiB at 200 per second give two thirds of a disk's rate. The simulation has no such limit.
- Real processes read segments on both replicas. A scan covers a run, but its members chose their replica by their first
  segment. They now choose it by the run.

The tail remains unexplained.

## Steps

Simulated with 100 storage nodes and half the days; one seed, whose median varies by about 0.03 between equivalent variants.
The total stayed at 1.05 to 1.08 times the limit.

| Variant | Median job over the run |
|---|---|
| Before: tiles by the sum of their jobs' scores, and in the order of their offers | 0.73 |
| The best single job in place of the sum | 0.67 |
| No limit on a user's lead, and no guard against starvation | 0.68; dropped |
| Counting a job only if it needs the node's scan, not merely its 2,048 days | 0.55 to 0.58 |
| Moving a scan to the replica that has reached longer jobs | 0.50 to 0.60 |
| Ages from the coordinator, not from the job's first task on the node, and no order of offers | **0.48** |
| That with the sum again | 0.60 |
| That without moves | 0.55 |

The first guess was that fairness held short jobs back. It did not, so its rules are unchanged. Moves at first gained
nothing, because a job that arrived on a node by a move had no age there. Queueing eight times as many tasks gained nothing.

## What it must not be used for

- **Four nodes.** A node has many scans of a tile, and leaving one half read holds combiner memory, which keeps jobs out of other scans.
  Nearly every variant of the new order raised either the median from 0.67 to 0.75–0.92, or the reads from 1.02 to 1.06–1.13. Clusters below 32
  storage nodes keep the old order.
- **Large partials.** For the same reason, `archive` on 40 nodes read 1.18 times its needed bytes in place of 1.03. Reacting to
  jobs that join late gave 1.04 to 1.10. A tile that a job with large partials needs now keeps one rank for all its scans: 1.02.

`archive` on 40 nodes then has these medians, before and after: `overlapping` 0.55, 0.49; `regional` 0.91, 0.70; `staggered` 0.24, 0.14.

## Results

| Load | Seed | Over the limit | Median over the run | Its limit | Tail | Worst job over equal shares |
|---|---|---|---|---|---|---|
| Simulated, 400 nodes: before | 1, 2 | 1.05, 1.06 | 0.62, 0.48 | | 1%, 1% | 0.66, 0.65 |
| After | | 1.05, 1.05 | 0.49, 0.43 | 0.33, 0.28 | 1%, 1% | 0.50, 0.41 |
| 32 processes: ddc321e | 1, 2 | 1.48, 1.48 | 0.72, 0.66 | | 3%, 3% | |
| New order | | 1.38, 1.39 | 0.62, 0.55 | | 2%, 2% | |
| And one replica per run | | 1.22, 1.23 | 0.58, 0.54 | | 2%, 1% | |

The processes read 1.3 GB in shard format 2 from disks that control groups limited to 1.7 MB/s each, without a limit on
requests; one run each on a loaded machine, with equal checksums in all versions. Their limit counts only selected cells.

## What stands in the way of 33%

The median's limit is the time to read just the chunks of the 21 shortest jobs, with all disks evenly loaded. It is already 28 to 33%.
A scan also reads the rest of its run for the longer jobs that share it, which raised that limit from 32% to 43% on 100 nodes. Splitting scans
at the short job's box would avoid this, at the price of a second pass over those runs, with seeks.

## Ranking by the remaining input

A model of the benchmark's boxes, with even disks and whole runs, ends the median job at 30 to 38% in order of size, but at 20 to 32% if the job that lacks
the least goes first (five seeds). Shared scans finish much of a job in passing. Coordinators therefore send their progress with their commands.

A trace of the shortest job then showed nodes that never prefetched: two waiting scans stopped the prefetches, so the next scans waited too. Up to five
scans shared a disk, and each took 2 s instead of 0.4. One prefetch is now always allowed.

| Simulated, 100 nodes, means of seeds 1 to 4 | Median over the run | Over the limit | Worst job over equal shares |
|---|---|---|---|
| Before | 0.491 | 1.060 | 0.48 |
| Remaining input | 0.472 | 1.064 | 0.62 |
| That with four times the queue; and without the limits on a user's lead and on skipped scans | 0.472; 0.481 | 1.063; 1.064 | 0.63 |
| Remaining input, and one prefetch | **0.462** | 1.066 | 0.65 |
| 400 nodes, the unused seeds 5 and 6: before | 0.436, 0.458 | 1.04, 1.04 | 0.50, 0.46 |
| After | **0.460, 0.353** | 1.04, 1.04 | 0.68, 0.60 |

**The target is still missed, and one seed of two got worse.** On 200 nodes, every job ended 5 to 7 s of 56 after the disks could have read the runs of
all jobs that had ended by then. That matches the uneven placement of their runs: 47 per node vary by about 7, the fullest node has 19 more, and each takes
0.36 s. Scans move only once the other replica has nothing left of the job. Choosing the replica by its backlog when a task is dispatched is the next step.

With four real nodes (`./run bench busy-disks`), the batch takes 1.25 to 1.28 times its limit, and its median job ends at 78 to 89%. Such a cluster keeps the old order.
