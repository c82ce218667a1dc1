# Three replicas, shares by capacity, and two racks

## Problem

The guarantees covered one failed node. On 400 nodes, 5.6% of the pairs share data, as do 91% of "one rack and one more node". On 48
nodes, one such pair made 0.2% of the data unavailable and failed 20 of 35 large queries, because every large query reads every group.
With disks of 1:4, ingests failed at 38% of the capacity. With two racks, the loss of one stopped all writes and repair.

## Pools

The users have no other copy of their data, so the choice was by the length of the safety argument. Only the last option was built.

| Option | Raising a dataset to three replicas copies | Outcome |
|---|---|---|
| Independent pools with their own maps, as in Ceph | Up to 3 times its size | A dataset is in two pools during a change, which needs a second protocol beside the move of a group |
| A third slot in each group, which only some datasets use | Its size | "Is this node a replica?" depends on the dataset in the check, the audit, the scrub, the collector, the commit and the reports |
| One vector of groups with both pools. Group i of the second has the two nodes of group i of the first, and a third. | Its size | Chosen. Each file still has one group, and each group one set of replicas, so none of those components knows about pools. |

The names with three replicas are in the placement map, not in the dataset records. One epoch therefore identifies the nodes of every file, and a
commit, which requires an unchanged map, cannot race with a change of the count. The price is a limit of 4,096 such names.

### Why a change of the count is safe

1. One transaction changes the name's pool and begins a move of every group of the new pool. The group's former replicas get all holders of the same group
   of the old pool, so each node that may have a file stays a holder of it. Readers and copiers ask all holders.
2. That group gets a new epoch, so earlier reports do not count. The move ends only when all its replicas have reported every file of a snapshot that has the change.
3. A node deletes a file only if it is no holder, every replica has verified its own copy, and the map is unchanged. These are the rules of any move.
4. Blobs are in the second pool while it exists, so its creation and removal are such moves too.
5. A name without files moves nothing. The transaction requires an unchanged dataset record, so a concurrent commit fails it.
6. The controller removes a name that has no files left. An ingest with `--replicas 3` of such a name writes the map even if it is unchanged, which fails
   that removal. Otherwise the dataset could silently get two replicas.

With fewer than three usable nodes, the second pool has two replicas, and no node deletes a moved file of it. An ingest cannot lower the count, because it may fail afterwards.

A change makes every group of the pool `moving`, also for its other datasets. Their tasks then prefer the two nodes that had all files, and
`cluster status` counts only the replicas that have reported again. Tracking moves per dataset would avoid both, for a map that grows with the changes.

## Witnesses

Five etcd members needed no change of the start guard, whose rules count majorities. The witnesses did: five in three racks are 2, 2 and 1, so a
rack and one more node can be three of them. While a dataset has three replicas, three racks therefore get nine witnesses, and four racks seven.

| Option for two racks | Outcome |
|---|---|
| Half of four witnesses acknowledge a write | Rejected: [a simulated rollback](catalog-freshness.md#quorums-that-survive-a-rollback) had stale reads with that rule |
| Three witnesses in one rack | Rejected: its loss would stop queries too, and nodes do not know which rack has most of etcd |
| A storage node in a third rack | Works, but it gets a share of the data |
| A compute node in a third rack is the fifth witness | Chosen. etcd needs that third place anyway, and the lease protocol does not depend on roles. |

Without a third place, no majority survives the loss of either rack, and `cluster init` says so. The rule that refuses to exclude half of the nodes now
disregards one rack. Two racks that are cut off from each other cannot exclude each other, because the second exclusion would leave no node.

## Shares by capacity

The balancer compares groups per byte of capacity. Capacities within 5% count as equal, and so do all while one is unknown, as during an
upgrade. It then accepts exactly the moves of the earlier rule, so a balanced map stays unchanged. A node states its capacity when it starts. If a
disk has failed then, it keeps the earlier figure, because otherwise a restart before the disk's exchange would move groups twice.

The earlier levelling visited all slots once per load level, and unequal weights have up to one level per node and group. It now takes slots from a heap
of the fullest nodes, and tries each once.

One call of the balancer for 1,000 nodes, in CPU milliseconds of one run on a busy 32-core machine. The controller calls it twice a second.

| Case | First map | Unchanged map | A twentieth of the nodes lost | Record |
|---|---|---|---|---|
| 20 racks, earlier balancer | 425 | 10 | 42 | 110 kB |
| 20 racks | 250 | 15 | 43 | 110 kB |
| 20 racks, with three replicas | 229 + 341 | 42 | 85 | 246 kB |
| 20 racks, disks of 1:4 | 107 | 5 | 11 | 110 kB |
| Two racks of 6:4, earlier balancer | 3,098 | 2,459 | 1,863 | 110 kB |
| Two racks of 6:4 | 327 | 126 | 155 | 110 kB |

With equal disks in 20 racks, every node gets exactly 20 groups of the first pool and 30 of the second.

Two disks of 16 MiB and two of 64 MiB take one ingest of over 85% of their capacity (`tests/storage/test_disk_space.py`). The reserve of such
small disks is 6%. In the balancer's tests, the fullest of 8 to 1,000 nodes allows at least 94%.

## Simulation

740 runs with `--bursts` had no violation, nor had 1,299 of 1,300 ordinary seeds, which now change replica counts. They ran on three builds; only 300
ordinary ones had maintenance. Seed 1206 of commit 83bc39d refused a query with "the gateway's queue is full" although the check counted too few
concurrent queries for that. Its cause was not found. No injected bug checks yet that the bursts would notice a missing third copy.
