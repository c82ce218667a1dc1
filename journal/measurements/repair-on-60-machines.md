# A rack's repair and 40 jobs on 60 machines

## Questions

[Repair now yields to queries](../design/repair-pacing.md), because on 400 machines the copies took the single cores, mostly in the kernel and the tunnel.
Processes on one machine have neither a tunnel nor a core of their own, so its prediction cannot be checked there.

1. Does a scan take at most 1.3 times as long while a rack is repaired, and does the repair then finish?
2. Do clients still reconnect, and are tasks still retried, without a fault?
3. Does the median of 40 uneven jobs now end earlier, as the simulation predicts?

Sixty storage machines in 20 racks are the fewest on which a rack is still a twentieth, and has several nodes.

## Method

Commit 53eedcd3 with TLS: 60 storage machines of one core, 4 compute machines of four, three etcd members and a client, otherwise as [at full size](full-size.md).
`generate sst --days 768 --resolution 0.01 --seed 91` has 1.49 TB, half as much per node as there, and took 5 minutes. **The page cache therefore supplied
about half of the bytes, and the runs are short.** The Python client verified sampled cells, and all runs of one query had one checksum. 0.2.0 was not run.

## Results

| Load | Disks | Seconds | nearcut: user, kernel; idle |
|---|---|---|---|
| Mean at 0.5 degrees, the first query after the ingest | Fast | 6.2 | 32%, 43%; 8% |
| The same twice more | Fast | 4.0, 3.7 | 48%, 29%; 9% |
| Monthly means | Fast | 4.2 | 44%, 30%; 12% |
| The same from the partial store, four times | Fast | 0.45 to 0.61 | 14%, 4%; mostly idle |
| 40 uneven jobs; their median | Fast | 5.6; 3.3 | 45%, 24%; 7% |
| The same, alone and beside maps | Hard | 10.8; 4.9, and 11.6; 5.6 | 26%, 20%; 29%, with disks at 135 MiB/s |
| Mean with a rack cut off, before the repair | Fast | 4.6, 3.5 | |
| **During the repair** | Fast | **3.9** | 48%, 28%; 7% |
| During its last copies; afterwards | Fast | 3.4; 3.35 to 3.7 | |

1. **The scan took 1.14 times the median of the five later ones, but only one scan met the repair, and late.** The idle cluster copied at up to 2 GB/s, and had done
   four fifths of the repair in the 18 s that the client needed to start. When the scan began, 27 of 57 nodes still received copies. Their rate fell from 870 to 160 MB/s
   in all, and returned to 730 after it. The repair ended after about 40 s. A scan from the repair's first second is left for the run at full size.
2. No client reconnected in 28 loads. Two loads retried 1 and 9 tasks without a fault, and the log gave the reason: storage nodes were replaced as slow combiners.
3. **The median job ended at 45 and 48% of the run** on hard disks, and at 59% on fast ones. The simulation's 32% is for 400 nodes and jobs three times as long, so this neither
   confirms nor refutes it. The jobs read 1.08 and 1.11 times their distinct bytes, against 1.6 on fast disks at full size.

No repeat reused a merged root: each ran all 5,400 tasks, because roots of three tasks [were not kept then](../design/partial-store.md#roots-of-a-repeated-query). The run cost 19 core-hours.

## The replaced combiners

A combiner is replaced if it lags by 100 ms and its filters have lately taken 2.5 times as long as those of the other nodes. The nine replacements cost one to three executions each. Five came in the first 0.5 s of
one job, and four of those nodes then had the same CPU use as their peers. The likely cause is that filters are timed by the wall clock: early in a job, one preemption of some tens of milliseconds on a single core exceeds that ratio.
This was not reproduced, and **the rule is unchanged.** CPU time would not show a node whose core is contended, and requiring several slow tasks would delay the reaction to a slow node. The next thing to try is to
compare the lag with that of the job's other combiners.
