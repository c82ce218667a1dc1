# Placement groups and repair

## Problem

62.5 million segments need two replicas each, with nothing per segment in etcd. A query is as slow
as its fullest node, and most boxes have only a few runs per node.

## From runs to groups

The starting design hashed runs to groups. Equal group counts per node do not help if a box's runs
fall unevenly on the groups. Fullest node over the mean, for consecutive runs on a map from the real
balancer (simulated, mean of 50 draws):

| Nodes | Runs | Hashed | Round-robin |
|---|---|---|---|
| 4 | 16 | 1.29 | 1.05 |
| 40 | 200 | 1.77 | 1.09 |
| 400 | 2,000 | 2.04 | 1.10 |
| 400 | 78,125 | 1.16 | 1.00 |

Consecutive runs are the best case for round-robin; narrow boxes were not simulated. Round-robin also
lets a node enumerate the segments of one group arithmetically. The stride between time ranges is
coprime to the group count, because otherwise a tile count that is a multiple of it puts a whole
time series on one pair.

A greedy balancer (fewest groups, then fewest groups shared with the partner) gives 400 nodes exactly
20 groups and at least 19 partners each in 40 ms. The map is 42 KB. The same function handles a new,
lost, drained or returned node.

## Repair from the catalog

Options: compare file listings between replicas, keep a write log per group, or derive the expected
files from the dataset versions. Only the last was built. It needs no state on the disk, so an empty,
stale or current disk and a newly assigned group are one case, and it notices a file that both
replicas lack.

Measured with four storage nodes (64 MiB, one worker thread) on one busy 8-core machine and one ext4
disk, with 312,504 shard files of a few KiB on the node:

| Event | Time until ready | Peak memory |
|---|---|---|
| Restart with a current disk, directories in the page cache | 1.4 s | |
| Restart with an empty disk | 64 s | 21 MB |

A restart with cold directories was not measured. The node serves reads during the check.

## Races found by review

- A node answers a commit, restarts with an empty disk and checks its files before the gateway
  publishes the version. It would report complete groups without that version. It now checks again
  when an attempt that was open at its start closes.
- Garbage collection under an old map could delete a file that a check under a new map had just
  counted. Both run on one thread.
- A group could move twice during a long ingest and lose uploaded shards. Former replicas stay while
  an older attempt has a running client.
