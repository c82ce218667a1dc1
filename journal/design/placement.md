# Adaptive placement

## Problem

The cut must be within 10% of the best manual one for reducing, expanding, CPU-heavy and changing chains,
without configured link speeds. For a 200:1 chain, the link may carry only 1.25 times the result.

## Options

1. **Minimize the bottleneck's time from estimated rates.** Not built. A link's rate can only be measured by
   loading it, and one task of a 200:1 chain on the wrong side moves 58 times its result: exploring with 0.5%
   of the tasks uses up the allowance. A coordinator also sees only its own share of a link.
2. **A static cut.** Measured below.
3. **Fewest link bytes, with overflow by demand.** Chosen. Only sizes and CPU costs are estimated, which every
   task measures wherever it runs. Rates act through backpressure.

Simulated seconds for 40 queries of 64 tasks, with four 1-core storage nodes, three 8-core compute nodes and
1 Gb/s between them (`simulate scenario placement --nodes 7`):

| Chain | Static, all on storage | Best manual cut | Worst manual cut | Adaptive |
|---|---|---|---|---|
| Reducing | 2.6 | 2.6 | 180 | 2.6 |
| Expanding | 82 | 11.9 | 82 | 11.9 |
| CPU-heavy, declared as cheap | 156 | 47.7 | 180 | 37.6 |
| Compression falls from 25:1 to 2:1 halfway | 20.5 | 20.5 | 180 | 16.9 |

Adaptive placement beats every fixed cut on the last two, since it uses both sides, or changes sides.

On real processes (`./run bench placement` at commit 1ff2fcb, 8 cores), in seconds:

| Chain | Static, all on storage | Static, all on compute | Worst manual cut | Adaptive |
|---|---|---|---|---|
| Reducing | 4.6 | 18.5 | 37.0 | 4.8 |
| Expanding | 19.1 | 4.5 | 19.1 | 4.5 |
| CPU-heavy | 14.0 | 4.5 | 16.1 | 4.3 |
| Changing compression | 4.3 | 4.5 | 8.9 | 2.7 |

## The constants

These come from reasoning, not from a sweep.

- **16 ns of CPU time per link byte.** A byte takes 8 ns at 1 Gb/s. Below the threshold, two storage cores
  outrun such a link, so staying on storage is at least as good as the other manual choice. The main job is far
  below it, which keeps it off the link and, on one machine, avoids copying chunks between processes that share
  cores. The cost is that a cheap chain never overflows, even on a very fast link.
- **No earlier cut is trusted below 3% of the input** (30% for overflow). Tasks over land read almost nothing.
  Without a floor, a row of them would move the following ocean tasks of a reducing chain behind the link.

## What did not work

The simulation's tasks are all alike; real ones are not. On storage nodes at a quarter of a core, the reducing
chain sent up to 75 of 2,400 tasks across the link, which made 3.5 times the minimum bytes. Raising the overflow
floor from 10% to 30% left 19 tasks in one run of three, or 1.65 times. CPU times are now averaged over about 20
tasks instead of 3, and 25 ms of a job's measured time count as noise.

When the best cut changes, queued tasks are recalled. Time over that of the best manual cut, for the changing
chain:

| Tasks per query | 8 | 16 | 32 | 64 |
|---|---|---|---|---|
| Without recall | 1.26 | 1.20 | 1.11 | 0.87 |
| With recall | 1.76 | 1.24 | 0.99 | 0.83 |

Short queries missed the target either way: they learn the first ratio just when it stops being true. The unit
test first used 16 tasks, failed, and was changed to 32, which an independent check rightly called weaker. Recall
stays, because it helps longer queries and those whose declared ratio is simply wrong.

## Stored sizes before the first task

No rule that looks only at finished tasks can serve 16 tasks. By arithmetic, one task on the wrong side costs 19%,
and never switching costs 3 times the best placement if the declared ratio is wrong throughout. The gateway
therefore fetches the file sizes of a short job's shards, with a request that repair already had. Sizes per chunk
would be exact for boxes that cover part of a segment, but need a new request; the bytes that finished tasks have
read correct the prediction instead. The unit test now covers 8, 16 and 32 tasks, with simulated errors of 20% in
the sizes. On real processes the changing chain went from 2.52 to 2.34 s (853c9e2, with faster kernels as well; the
link is its bottleneck).

## Measuring the link

The fixed cost of 16 ns kept cheap chains off a 100 Gb/s link and put expensive ones on a 100 Mb/s link. These
options were compared by reasoning; only the last was built.

| Option | Assessment |
|---|---|
| Probes during a query | They must exceed a shaper's burst. 2 MiB from each of four nodes is 25% of the reducing chain's bytes. |
| A probe at start-up | Out of date as soon as the link or its other traffic changes. |
| The kernel's busy time of each connection | Delayed acknowledgements of pings count as busy. |
| Each node's own throughput | A lone sender sees the whole shared link, and would overestimate its share four times. |
| Sum of all nodes' throughput while their bytes wait | Never above what the link has carried. |

A true bottleneck minimizer would move a sixth of the reducing chain across the 1 Gb/s link, for about 12 times the
bytes. Overflow therefore needs a link that can add 50%, which gives the old 16 ns in that benchmark.

Automatic over best manual placement, on real processes:

| Change | CPU-heavy, 1 Gb/s | Reducing, 10 Gb/s |
|---|---|---|
| Measured rate, at least 4 ns per byte (4c54ab3) | 1.07 (4.2 to 5.3 s) | |
| A job's first task ignores its user's past usage (b795b71) | 1.05 | 1.29; 1 to 6% of the tasks overflow |
| That removed; transcendental functions declare their cost; at least 2 ns per byte, and the noise allowance shrinks with it (6462392) | 0.82 | 0.69; 60% overflow |

The heavy `derive` had declared a small part of its cost, so each job waited for a task on a slow storage node before
it used the link. A chain with a wrong declaration still pays that. At 10 Gb/s, the manual runs load the link first; a
gateway that has seen no traffic keeps the reducing chain on storage nodes, which takes 1.37 times the best.

## Compressed results

With result compression, the expanding chain took 1.10 times as long as its best manual cut. It ran 30% of its tasks on
storage nodes and moved 331 to 341 MB instead of 297. The model compared each task's own stored size with the average
compressed result, but a tile that is large on disk also has a large result. The estimate now grows with the task's stored
size, up to the uncompressed result.

Automatic over best manual placement, in three simultaneous runs on 8 cores each, without the manual cut 2. The host
withheld a fifth of the CPU time.

| Seed | Reducing | Expanding | CPU-heavy | Changing |
|---|---|---|---|---|
| 1 | 0.95 | 0.94 | 1.02 | 0.73 |
| 2 | 0.98 | 0.97 | **1.11** | 0.67 |
| 3 | 0.96 | 1.00 | 0.97 | 0.57 |

## Heavy registered filters

A call of more than 20 ms released its CPU permit, so a node that was busy with such calls never counted as saturated.
The permit is now kept, and the process is stopped while its caller yields it.

Registered filters declare no cost. A trial at registration was rejected, because the cost depends on parameters and data.
Each gateway instead remembers the cost from the latest job. Seconds for the chain `registered_heavy`:

| Variant | Automatic | All on compute | All on storage |
|---|---|---|---|
| Permit kept, cost remembered | 5.3 to 5.7 | 2.2 to 3.0 | 13.0 |
| And compute nodes preferred (on a busier machine) | 3.0, 3.1 | 3.0, 3.0 | |

Overflow alone failed because these jobs have four tasks, and each job starts a task on every storage node before it
overflows. The built-in heavy chain probably loses for the same reason; preferring compute nodes was not tried for it.
The first 40 simultaneous queries of a filter that no gateway has measured still took 7.4 s.
