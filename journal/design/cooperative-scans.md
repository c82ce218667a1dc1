# Cooperative scans

## Problem

With 1,024 days and 512 MiB per storage host, the load `overlapping` of `./run bench archive` read 15.9 GB where 6.8 GB
were needed (commit c1418ab). Each job opened its result segments in its own order, its first tasks went to either
replica, a task that had been queued for 2.5 s moved away from its partners, and the fairness rule kept the largest
query out of other users' scans.

`simulate scenario archive` was written to design the remedy. For the old scheduler it gave the same 2.35 times
the needed bytes as the real processes.

## Options

| Option | Assessment |
|---|---|
| One circular scan per dataset that queries attach to | Not built. In a model of tile orders for 20 seeds of the workload, the median query ends at 0.75 of a row-major pass. |
| Queue all tasks of all jobs | Not built. A queued task needs a combiner slot: about 0.5 GB here, and 13 TB at the target size. |
| Gateways exchange their boxes | Not built. It needs a further protocol between 200 nodes, whereas a storage node already has a session with every job that matters to it. |
| **Storage nodes offer their scans** | An offer is only a hint: a lost or wrong one costs a repeated read, and recovery does not change. |

## Steps

Simulated with 4 storage nodes; means of 8 seeds. The request cost of the simulated disks limits their efficiency to about 0.88.

| Variant | Read over needed | Seconds | Median query, seconds | Read over needed with a slow disk |
|---|---|---|---|---|
| Before | 2.35 | 31.8 | 14.2 | 2.69 |
| Every queued scan is offered; moves take all members; cold scans admit every user | 1.46 | 20.2 | 12.8 | 1.51 |
| And scans with an open offer wait (commit 7f0ff86) | 1.17 | 16.5 | 13.8 | 1.35 |
| And one tile at a time, offering only the next scans | 1.02 | 14.5 | 9.3 | 1.31 |
| And lagging tasks move; a much better tile interrupts others (commit 72fc366) | 1.02 | 14.4 | 9.7 | 1.05 |

The first guesses for the 1.17 were too short a wait and too short a queue. Fifty times the wait, twice the queue and half
the window each changed it by less than 0.01. A log of all scans showed the cause: 40 first tiles, offered at once, made every job
open nearly all of its tiles, and the largest got no further combiner slots. A slow disk had the same effect, because it
kept old tiles open; hence the last step.

With 40 storage nodes, the last variant reads 1.04 times the needed bytes, and its disks are busy 0.955 of the time
(0.94 without the moves). Queries that arrive over 20 s read 2.2 times the distinct bytes instead of 3.0: a late query
needs segments that have been read already.

### The median query

Reading each segment once bounds it, since half of the queries touch about half of the tiles. In the model of tile orders,
the median query ends at 0.52 of the pass with the chosen weights (1 / size), and at 0.48 with 1 / remaining tiles, which
workers do not know. Squaring the weights changed nothing in the simulation. Finishing begun tiles strictly first doubled
the latency of a short query that arrived later, which a test caught; a tile with four times the score now interrupts.

## Real processes

`python -m bench.scenarios.archive --days 2048` with `worker_threads=1`, at commit 72fc366 with shard format 2. These are single
runs on 8 cores with a load average of 10 to 15, so the times are upper bounds.

| Load | Limit on operations | Read over needed | `disk_efficiency` |
|---|---|---|---|
| `overlapping` | 200 | 1.03 | 0.70 |
| `overlapping` | None | 1.01 | 0.70 |
| `regional` | 200 | 1.02 | 0.78, at 200 operations/s throughout |
| `regional` | None | 1.02 | 0.97 |

One further run of the first row gave 0.27, because one disk completed only two requests per second for 25 s. The likely cause was concurrent loads of one range.

`overlapping` needs 9 s of each node's core and 12 s of its disk. In the popular tiles, which come first, the core is the limit.
Six slots instead of three raised the disks' use in those seconds from about 0.82 to 0.86, in single runs. Starting a scan with few
members whenever the disk lacked work gained nothing measurable (27.4 against 27.7 s at a load average of 43) and moved the median
query from 23 to 27 s, so it was dropped. It deserves another trial on idle cores.

At commit 6f90ea5 and its predecessors since 620caaa, `overlapping` read 1.05 to 1.18 times the needed bytes, at load averages of
25 to 50. The cause of the rise was not isolated; a single scan still read 1.00 times.

## Limits

`simulate scenario archive --nodes 600 --work-fraction 0.25` (one seed) reads 1.60 times the needed bytes in `overlapping`, and 1.00 in
`regional`. The untested explanation is that a tile then lies on only 4 of the 400 storage nodes, and that a job gets no offers from a
node on which it has had no task yet. Offers could begin when the session opens instead.

The batch of `shared-scan` with 256 days read its stored bytes about 2.4 times before these changes, 2.1 times with the tile order, and
2.6 times at commit 6f90ea5. Its `decompressed_bytes` nevertheless doubled. Partial decoding was added in the same interval, and the two
were not measured apart.
