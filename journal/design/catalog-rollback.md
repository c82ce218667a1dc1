# Detecting a foreign or older catalog

## Problem

Nodes took a lower revision for a restore and adopted it, and only `catalog.snapshot` held the catalog's
identity. Restoring an etcd snapshot, or truncating that file beside an emptied etcd, lost acknowledged
writes. `tests/faults/test_catalog_rollback.py` reproduces both on the release.

## Options

| Option | Result |
|---|---|
| Refuse a lower revision | Leases and replica reports advance a rolled-back etcd past it, and a node that was down sees nothing wrong. |
| Compare etcd's cluster id and Raft term | The id is a hash of the peer URLs, so it survives; terms are reused too. |
| Compare the cached records with etcd's | A missing key looks like a deletion. Kept as a second check, for data from before write ids. |
| One counter per writer | A writer whose own disk is old advances its counter on the rolled-back catalog. |
| **A unique id per write** | Chosen. A catalog continues a state exactly if it has that state's last id. |

Each transaction below `catalog/` puts its id into `catalog/head`, which nodes cache, and a key into
`history/v1/`, which they do not. Every transaction also requires the key of the last id that its node
knows, so a node cannot write to a rolled-back catalog even before it notices. The history keeps 100,000
writes; a node that is further behind checks only identity, epoch and revision.

A restore writes a later epoch, which is the operator's permission to go back. Epochs start with the time,
so that a rollback to before a restore is refused too. A running node exits instead of adopting the new
epoch: its caches are keyed by revisions and version numbers, which a restore reuses.

A node that refuses the catalog keeps running on its snapshot. It used to exit, but then nothing answers
`cluster status`, and queries stop although all their data are intact.

Directories without a label or an intact snapshot, but with data, accept only a catalog that has the
node's own record.

## Versions that the lost history kept

An old backup let a version expire that a later write had restored or tagged, and its files were deleted.

| Option | Outcome |
|---|---|
| Restart the retention | Rejected: it only postpones the deletion |
| Let the expiry end no files | Rejected: superseded shards of a generation that is in use are deleted without a record |
| Tag every retired version | Chosen. The operator must untag them, and those whose files are already gone keep the cluster degraded until then. So this untagging does not restart the retention. |

## Nodes that the refusing ones cannot reach

A refusing node wrote nothing to etcd. So a storage node with empty disks created a new catalog in an emptied etcd,
and `cluster status` omitted a refusing node whose record the rollback had removed.

| Option | Outcome |
|---|---|
| An explicit command that creates the catalog | Rejected: every deployment needs a further step, and it does not help the status |
| Refusing nodes call their former peers | Rejected: a node has no listener before it has a catalog |
| Refusing nodes write keys below `refusals/`, outside the catalog | Chosen |

A key with a lease holds the node's status. A second one has none, and names the lost identity; it is void once etcd
has that identity or any data. It keeps empty nodes from creating a catalog. A node that was faster deletes its
`catalog.*` files and exits. It serves an empty catalog until then: about 4 s, or for as long as no informed node runs.
If it receives an ingest in that time, or is down until the restore, the operator must still remove those files.

## Placement epochs are reused too

A commit job named its map by the epoch. In seeds 64834 and 7957 (`--fork-catalog`), the storage nodes had an epoch 2 that
added a node, and a gateway wrote another epoch 2 to the rolled-back etcd. They completed the groups of their own map, the
gateway committed a version with absent shards, and its copy was restored. The request now also has a digest of the replicas.
Refusing jobs during a conflict would miss nodes that have not noticed it. Replica reports also carry epochs, but are fenced writes.
