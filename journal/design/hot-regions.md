# Hot regions

## Problem

Forty jobs on one run use its two replicas, and take 5 to 6 times as long as the same jobs spread over 18 tiles. The
target was 1.5, by overflow to idle nodes. **It was missed, and the overflow was removed again.** Commit b49acbe holds it.

## What was built

Nodes reported their backlog. If both replicas had saturated processors and eight units of work per thread, a queued task
moved to one of eight idle storage nodes, which read its input remotely. Chains that cost less than sending their input stayed.

In the simulation, which charges no CPU time for sending, this met the target. With 16 + 8 processes and
`worker_cpu_percent=25`, a percentile fell from 5.2 to 2.1 times the spread load, and the main job stayed at 5 to 6.

## Why it was removed

`worker_cpu_percent` slows tasks, but not the serving of remote reads. The replicas' CPU time had not fallen, so the
load was repeated with each whole process limited to a quarter of a core by a control group. Seconds, without TLS, on a machine with a load
average above 100:

| Chain | Spread | Hot | Hot with overflow | With a threshold twice as high |
|---|---|---|---|---|
| Main job | 1.0 to 1.1 | 10.5, 10.3 | 9.9, 11.4 | 9.7, 9.9 |
| Percentile | 1.1 to 2.0 | 9.4, 9.6 | 12.4, 11.4 | 9.4, 9.0 |
| `exp`, `log` and `sin` per cell, with a threshold four times as high | 3.9 to 4.1 | 29.6, 29.9 | 32.7, 33.6 | |

Serving all of the main job's input costs the replicas 2.8 to 3.1 CPU seconds, and running it 3.3. Every moved task sends its input
again, so no rule for moving tasks can gain much. The 2.9 s that `placement: compute` had suggested had the same flaw.

## What would work

The input must leave the replicas once per idle node and not once per task: a copy of the hot shards, or the cached output
of the chain's prefix. The tasks that start together in the first shared scans would also have to be divided, since they alone
accounted for about 4 s of 6.

## With the partial store

The same load with the cache on (16 + 8 processes, `worker_cpu_percent=25`, one run at a load average above 150):

| Forty main jobs with 12 different chains | Spread | Hot |
|---|---|---|
| Empty store | 1.47 s | 7.6 s |
| The same jobs again | 0.41 s | 0.85 s |

**The target is still missed for the first run, by 5.2 against 1.5.** The jobs arrive together, so none finds an entry, and every task stayed on
the two replicas. Only a repetition gains: it is nine times as fast, and faster than the spread load without entries. A task fetches
[entries](partial-store.md) from the replicas wherever it runs, so an overflow of cached tasks would no longer send their input again.
