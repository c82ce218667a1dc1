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

## After the run at full size

[On 400 machines](../measurements/full-size.md), the median job ended at 48 to 52% of the run on hard disks, and at 77% on fast ones. There the jobs read 1.6 times their
distinct bytes. The simulation lacked three things: jobs below 8,192 runs had a task per segment, a task costs about 2 ms with its messages, and a member that follows
another costs 8% of it (8 real jobs on equal cells took about 1.5 times the CPU time of one). With those and unequal processors, it gave 50% and 77% on 64 nodes.

**The earlier guess about scans that read for longer jobs was wrong.** For the benchmark's boxes of six seeds, taking the job that lacks the least ends the median at 21 to 31% with whole
runs, and at 19 to 32% with exact chunks. Splitting scans would gain nothing.

Each row adds to the one above. These are single simulated runs of the seeds that were used for tuning.

| 64 nodes, seed 1 | Hard disks: median over the run | Fast: seconds; median; read over needed |
|---|---|---|
| Before | 0.499 | 14.1; 0.77; 1.37 |
| A task per run from 1,024 runs on | 0.418 | |
| Users join scans and lead as on cold disks, and scans move, whatever the disks | | 11.4; 0.73; 1.33 |
| No preference for tiles with few jobs when the prefetched scans pile up | | 11.4; 0.54; 1.25 |
| 4 instead of 32 prefetched scans | | 11.0; 0.48; 1.04 |
| Jobs ranked by the whole runs that they lack, not their selected bytes | 0.384; seeds 2 and 3: 0.387 for 0.396, 0.307 for 0.300 | 11.1; 0.44; 1.04 |

The **lag** of a job is the time from when even disks could have read the runs of all finished jobs until it ends.

| 200 nodes, hard disks, seed 5 | Mean lag of the first 21 jobs, s | Median job, s |
|---|---|---|
| Before | 2.60 | 13.9 |
| The rows above | 1.57 | 10.4 |
| Each scan has the rank of its own members, not of its tile | 1.31 | 10.9 |
| Nodes learn the progress of a job whenever its remainder has fallen by 15% | **1.06** | **10.3** |
| Not kept: moves to a replica with two queued tasks fewer; and three times the queue | 1.04; 1.01 | 10.2; 10.3 |

### Results

Simulated with 400 nodes and unused seeds. Each cell is before, then after; "before" switched all of the changes off.

| Disks, seed | Seconds | Median over the run | Over the disks' limit | Read over needed | Tail | Worst job over equal shares |
|---|---|---|---|---|---|---|
| Hard, 6 | 36.2; 34.7 | 0.373; **0.315** | 1.09; 1.04 | 1.07; 1.02 | 1.0%; 1.3% | 0.55; 0.54 |
| Hard, 7 | 34.7; 32.7 | 0.423; **0.361** | 1.10; 1.04 | 1.08; 1.02 | 1.1%; 1.0% | 0.59; 0.53 |
| Hard, 8 | 35.0; 33.4 | 0.367; **0.282** | 1.10; 1.05 | 1.07; 1.02 | 1.1%; 1.4% | 0.52; 0.45 |
| Fast, 6 | 14.3; 11.6 | 0.653; 0.368 | | 1.37; 1.04 | 2.6%; 1.8% | |
| Fast, 7 | 13.7; 11.2 | 0.758; 0.463 | | 1.33; 1.03 | 1.7%; 1.1% | |

The mean on hard disks is 32%. A modified copy also ran the boxes of the full-size measurement, whose limit is 30%:

| Disks | Measured: seconds; median; read over needed | Simulated before | Simulated after |
|---|---|---|---|
| Hard | 32.3; 0.52; 1.12 | 33.4; 0.41; 1.07 | 31.7; **0.32**; 1.01 |
| Fast | 19.7; 0.77; 1.61 | 13.7; 0.82; 1.33 | 11.1; 0.42; 1.03 |

**The simulation's median on hard disks is 11 points below the measured one,** for an unknown cause, so the next run at full size may still miss 33%.

On 32 processes, `./run bench full-size --storage 32 --days 416 --resolution 0.1 --segment-shape 8,120,120 --disk-mib-per-second 2 --loads batch` gave these medians for the seeds 91 to 93, in one run each on a busy
machine: 0.32, 0.30 and 0.43 before, and 0.30, 0.26 and 0.37 after. Both took 24 to 26 s and had equal checksums. Segments that small have a task per run in both versions. Fast disks were not run on real processes.

### The price

A job of 1,024 to 8,192 runs takes longer when it is alone, since its nodes end less evenly. On 400 simulated nodes, two such jobs took 0.96 instead of 0.83 s and 2.23 instead of 2.01 s on hard disks, and
one 0.32 instead of 0.27 s on fast ones. The plan cannot depend on the load. On a large cluster, a user may now lead the fair share by 2 s of a node when the processors are the limit too.

### What went wrong

From 200 nodes on, the lag first stayed at 2.8 s whatever changed. A simulated partial takes at least 32 KiB, so the largest job counted as one with large partials, and every tile kept one rank.
The real partials have 2 KiB. The scenario's pool is now larger by that factor. **The same rule does apply to a real batch that includes monthly means of the whole archive,** whose lag should then be about 2.8 s.

### What stands in the way

The lag of 1 s is 3% of the run. The first jobs to arrive take each node's three slots before it knows that its disk is slow, and two prefetches share a disk, so each takes 0.37 s.
On fast disks, the scans of the first 21 jobs also hold 46 to 55% of all members, and each of those costs CPU time.
