# Maintenance, and the repair of a disk

## Maintenance

Stopping a rack for an hour began to copy all its data after 30 s. Delaying the exclusion is not enough, because the next commit
excludes every node that does not answer.

| Option | Outcome |
|---|---|
| Refuse writes during maintenance | Rejected: daily appends and saved results would fail |
| Acknowledge writes without the stopped replica | Rejected: new data would have one copy |
| Exclude as usual, but let the substitutes skip the earlier shards | Chosen. A commit still completes all replicas. The groups stay incomplete, so their moves cannot end, and the stopped node keeps its files and gets its groups back. |

This is a repair that takes longer, so it needs no new safety argument. The end times are therefore a record beside the map, which each node
compares with its own clock.

## The repair of a disk

One thread copied one group after the other, and each shard went to the disk after the failed one. The repair thus had the rate of one disk, at most 100 MiB/s.
A node with several disks now copies two groups per disk at once, the second probe of a shard is any other disk, and the default rate is per disk.

20 nodes, one with 12 data directories on one device, of which one gets EIO. The kernel limits the reads of each other node to 256 KiB/s; writes are
not limited. Both builds ran at the same time on a busy 32-core machine. The time includes a repair delay of 1 to 2 s. The changes were not measured separately.

| Build | MB lost | Seconds | MB/s | Receiving disks |
|---|---|---|---|---|
| ddc321e | 2.0, 2.6, 2.6 | 11.9, 15.1, 14.0 | 0.17, 0.17, 0.19 | 1 |
| Now | 5.3, 4.6, 5.2 | 6.0, 7.5, 6.8 | 0.88, 0.61, 0.76 | 11 |

**The target of 10 times is missed: the rate is about 4 times the earlier one.** The shards are small, so format 3 doubles their bytes. Per file, the gain is 2.1 times.
The 19 sources could deliver the 7 MB that they read in 1.4 s. The delay and the largest group, of about 12 files each, probably explain part of the rest; that was not
profiled. A measurement with limited writes and gigabytes per disk is still needed.

The rate is [no longer fixed](repair-pacing.md). `./run bench repair disk` repeats the case with 450 lost shards, sources of 1 MiB/s and unlimited writes,
and times it from the first copy. These are runs on a busy machine; a third of ddc321e exceeded a limit of 200 s for the whole benchmark.

| Build | MB lost | Seconds | MB/s |
|---|---|---|---|
| ddc321e | 14.5, 15.7 | 15.3, 15.4 | 0.95, 1.02 |
| Now | 22.5, 20.4, 23.6 | 3.4, 2.9, 3.7 | 6.7, 7.0, 6.3 |

**That is 6 to 7 times, and still a miss.** Two of the node's 20 groups share a source, which alone needed 2.1 s, so the limit is 10 to 11 times. More groups per node, or
three replicas, would raise it. The rest of the time was not profiled. At 256 KiB/s, the sources' disks counted as failed, which probably also spoiled the first table.

## Yearly probability of a loss

Calculated for 400 nodes of 12 disks with 4 PB compressed 3:1, or as stored. It assumes independent failures of 1.5% of the disks and latent errors on 3% per year,
and a repair at 4 x 100 MiB/s.

| Replicas | Further disks during a repair | Latent errors | Target |
|---|---|---|---|
| 2 | 0.09%, 0.27% | 4.7%, 6.0%, times the fraction that parity cannot restore, which is unknown, and is 1 for files of earlier formats | Under 0.1%: **missed** |
| 3 | About 0.000001% | About 0.00002% without any parity, as stored | Under 0.001%: met under those assumptions |

## A defect that the measurement found

A data directory that is replaced by a regular file while its node runs is not treated as failed. Each repair then fails with "Not a directory", and the
groups stay `degraded`. ddc321e does the same.
