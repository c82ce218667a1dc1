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
