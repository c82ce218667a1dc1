# One task for all periods of a run

## Problem

A task belonged to one result segment, and a partial of periods was limited to 512 KiB. Monthly means of 20 TB at 0.04 degrees
had 863,409 tasks for 73,800 runs. Each read a part of a shard, in scattered ranges, and almost every month went through a combiner.

## Options

The rejected ones were estimated for that query, not built.

| Option | Outcome |
|---|---|
| Result segments of many runs, whose partials have all their periods | **Chosen where those stay below 1/128 of a task's input.** It needs no change to the scheduler. At 0.04 degrees, every month would cross the network as a partial of three times its size. |
| Read the other run's steps of a shared month remotely | 1.5 MB per run instead of 0.15 MB, and a second seek |
| Three tasks per run, dispatched together | The task waits for slots in two combiners, which can deadlock, and both partials travel. |
| One execution with three outputs | Hedging, orphans and credit would each need a case per output. |
| Odd runs take the edge partials of even runs as input | The fewest messages, but odd runs could not join other jobs' scans before their neighbours end. |
| The run's task leaves its edge partials in the checkpoint store | **Chosen for fine grids.** To the scheduler they are checkpoints of tasks that never ran. Exactly-once and the memory invariants need no new argument, and a lost partial costs a task of a few days. |

Segments open tile by tile. In the order of the result's ids, the edges of all 1,800 tiles would be held at once.

## One machine

`./run bench period-tasks --baseline`, on an idle 32-core machine: 35 GB in 128 runs, on four storage nodes of two threads.
Three alternated runs of c549759 and ddc321e; sampled cells were verified. The cached and the cold benchmark ran at the same time.
The new commit also has shard format 3, which reads 0.59 of the bytes, so compare the ratios to the whole-period mean and to the limit.
"Coarse" regrids by 50, and "fine" by 4. Each cell is ddc321e, then c549759.

| Cached | Tasks | Seconds | Storage CPU seconds | Gateway CPU seconds |
|---|---|---|---|---|
| Whole period, coarse | 512; 512 | 1.27–1.32; 1.08–1.14 | 9.5; 8.1 | 0.14; 0.20 |
| Monthly, coarse | 992; 512 | 1.35–1.39; 1.16–1.17 | 9.9; 8.2 | 0.34; 0.22 |
| Whole period, fine | 512; 512 | 1.52–1.66; 1.43–1.52 | 11.6; 10.6 | 0.17; 0.25 |
| Monthly, fine | 1,984; 128 | 1.77–1.83; 1.30–1.38 | 13.3; 9.8 | 0.70; 0.36 |
| Climatology, fine | 1,536; 128 | 1.99–2.10; 1.38–1.46 | 14.3; 10.8 | 0.41; 0.14 |

| Cold, at 150 MiB/s and 200 requests per second | Requests | Time over the limit of its bytes |
|---|---|---|
| Whole period, coarse | 5,753; 3,361 | 1.00–1.01; 1.02–1.03 |
| Monthly, coarse | 14,190; 3,364 | 1.58–1.60; 1.01–1.03 |
| Monthly, fine | 16,750; 3,364 | 1.87–1.89; 1.03–1.06 |

Monthly over whole-period means on the coarse grid is 1.05 cached, and was 1.08: four nodes do not load a coordinator.
Cold, it is 1.00, and was 1.58. For fine monthly means, nodes exchange 1.10 times the result instead of 1.82 to 2.18.
Two figures got worse: 13.5 instead of 3.0 times the small result of coarse monthly means, whose partials have every month, and 19.8
instead of 12.6 for the fine climatology.

## Full size, simulated

`simulate scenario period-means`: 400 storage nodes of one core, eight gateways and links of 60 MB/s. The old division is
modelled by its task counts, under today's scheduler. A packet costs 8.5 µs, far less than in the measured cluster's tunnels.

| Query | Tasks | Gateway messages | Network GB | Seconds; limit |
|---|---|---|---|---|
| Whole period, 0.5 degrees | 73,800 | 276,000 | 0.1 | 7.68; 7.51 |
| Monthly, 0.5 degrees, old division | 147,600 | 950,000 | 2.0 | 7.70; 7.51 |
| Monthly, 0.5 degrees | 73,800 | 279,000 | 2.3 | 7.72; 7.51 |
| Monthly, 0.04 degrees, old division | 866,555 | 4,891,000 | 174, with checkpoints of waiting roots | 37.5; 37.5 |
| Monthly, 0.04 degrees | 73,800 | 1,428,000 | 29 | 38.1; 38.0 |

With eight coordinators and cheap packets, both divisions reach the limit, so the simulation shows the gain only in its counts.

## What the simulation found

- At 30% of the size, the brief's query took 22 s instead of 11.5. One user's partitions on several gateways counted as competing
  for the link, and the window of the `LinkQueue` left it half idle. Without that window it takes 11.6 s.
- Roots of edge segments that waited for the client were checkpointed, which added 3.3 GB to 8.8.

## Shared scans

A scan key now names a run. A query with run tasks beside one with segment tasks, both with `regrid`, read 1.12 times one scan,
in a single run. On ddc321e, a pair with these task sizes read 1.76 to 1.79.

## Open

- A run of fine monthly means costs 19 messages, of which about 13 are its edge segment's: open, two restorations, finalization, credit and
  their releases. One command that finalizes from two saved partials would need about 7.
- Tasks are still dispatched one by one. A whole-period mean has 3.7 messages per task, and one coordinator of eight sends a node
  a task only every 0.3 s, so ranges would need queues of seconds, which lengthen the tail.
- A run with two years has two tasks, since no segment of whole periods can carry their partials.
