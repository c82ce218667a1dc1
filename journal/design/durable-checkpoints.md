# Checkpoints on disk

## Problem

Partials and their second copies lived in memory for 30 s. At 70% of a scan with one result segment, an absent client made the
cluster read 1.71 scans, and a restart of every process 1.64.

## Options

| Option | Verdict |
|---|---|
| Store every task's partial, with the job's id in its key | Not built. It writes every leaf instead of merged subtrees, also with `"cache": false`, and a resumed job would dispatch and merge every task again. |
| Write each checkpoint that the coordinator orders | Not built. A combiner copies subtrees every 0.1 to 1 s, and most are replaced at once. Small subtrees and orphans would be missing. |
| Each node writes snapshots of what it holds | Chosen. It needs no new message: the first report of a session lists the archived subtrees like saved ones. |

A snapshot follows every 2% of the job's age, within 2 MB/s per disk, largest subtrees first. When a session ends, everything is written,
also the partials of orphans that finish later. A replaced subtree stays for 20 s, by when its successor is synced. Jobs share packs: with a pack per job,
40 jobs would need 80 syncs per disk every 5 s.

A client that is offline while its job finishes never gets the result, although the gateway's socket accepts it. The roots of a complete job
therefore stay too, but only those under a thousandth of their input. A job that fails with `unreadable_segments` keeps its partials.

## Measurements

12 + 4 processes, a disk-bound scan of 30 s, the fault at 70%, `"cache": false`, at a load average above 150. The figure is the nodes' counters of
shard reads over the `read_bytes` of an undisturbed run. In that unit, 0.2.0 read 0.98 after a fault that lost no work. Every result had the same bytes.

| Fault | Result segments | 0.2.0 | Now | Target |
|---|---|---|---|---|
| Client killed for 10 minutes | 1 | 1.71 | 0.97 | 1.05 |
| Client offline for 2 minutes | 1 | | 0.98 | 1.05 |
| Every process killed | 1 | 1.64 | 1.089, 1.093 | 1.10 |
| Every process killed | 4 | 1.26 | 1.09 | 1.10 |

The kill has no margin: against 0.97 as one scan, it is 1.12. The interval explains about 0.02 of the loss, and the rest is probably the running tasks, which were not counted.
The scheduler's simulation has no archive, and a power loss was tested only as zeroed and truncated files. A job of one task (H13) keeps nothing.
