# Garbage collection deletes only what a record has ended

## Problem

Release ab8f75c deleted every file that the catalog did not name, without a log line. A restored etcd
snapshot (D3), or an emptied etcd beside a truncated cache file (D4), therefore destroyed both replicas
within 30 s. Detecting an older catalog closes those two paths, but the collector must also be safe
when detection fails or an operator accepts an old backup.

## Options

| Option | Verdict |
|---|---|
| Keep deleting on absence, and trust the catalog labels | One mechanism between a mistake and the loss of the archive. `resume-gc` after a restore still deleted acknowledged data. |
| A node remembers that it once saw a generation in the catalog, and deletes it when it vanishes | That is exactly what a rollback looks like. |
| One tombstone per generation, written when the version that created it expires | Needs no metadata, but a tombstone must outlive every later version that shares the generation: 365 keys per dataset and year, for ever. Generations whose first version expired under ab8f75c would need a migration. |
| A removal record, written by the transaction that removes the last need | Chosen. |

## Design

The transaction that removes retired versions or aborted attempts of one uuid writes one record with
their paths, less those of the newest remaining version. That version's own removal names the rest, so
a daily expiry writes two or three paths, and data of ab8f75c need no migration. The transaction is
conditional on the remaining version; otherwise two concurrent removals could each leave a path to the other.

- A record only permits a deletion. The node still checks that nothing needs the file, so a record that
  races with `dataset restore`, or an operator's wrong `discard-files`, is harmless.
- If no version remains, the record names the dataset's directory, and no blob is read. A dataset whose
  metadata is lost can therefore still be purged.
- The records are outside the cached prefix. At 1,000 daily feeds they total about 9 MB over their 30
  days (calculated), too much for 400 nodes to read every 30 s. A node reads only new records and marks
  its own paths. It reads all of them only for an unneeded path that appeared later, as a late upload does.

## Found while writing it

- Expiry now reads blobs, and ran before the placement step in the controller. Lost blobs would have
  stopped all repairs, so the order is reversed.
- Temporary blob files had been collected only because the catalog did not name them. They now have a rule.
- A backup can hold an open attempt that was later committed and acknowledged. After a restore it times
  out, and its record ends those files. This is why a restore still suspends collection.

## Found by the cluster simulation

One seed in 100,000 corrupted both new replicas of a moved shard. They confirmed only its size, and the former
replica deleted the last intact copy. They now verify every checksum, and repair a shard that fails. A move
therefore reads each moved byte twice more, as background I/O. Collection shares a thread with the replica
checks, so a pass spends at most about 10 s on it, and the space of a large move is freed over many passes.

## A corrupt file hid an intact one

A disk that recovers after its repair leaves two files of a shard on one node. Reads and copies used the first with
a valid header. In seed 15982 that one had a corrupt chunk and the other replica was lost, so the shard counted as lost
although the node had it. Repair now first deletes a corrupt file that hides an intact one. A node that receives a corrupt
copy also makes its source verify that file, which the next scrub may do only two weeks later.

## A deletion needs what an acknowledgement needs

Collection asked the witnesses only for a read quorum. After a rollback that two of four witnesses accepted, a drain or a
new node gave those two a majority of the new witnesses and half of the former ones. Their writes were never
acknowledged, but etcd committed them, the replaced versions expired, and the operator then restored the other
history (seeds 8037 and 10656). A read quorum also stores nothing, so a rollback could undo an expiry whose files were gone.
Seed 47103 cannot be replayed; another seed with its symptom had the first cause.

| Option | Outcome |
|---|---|
| Require all witnesses | Rejected: a small cluster frees no space while one node is down |
| Keep deleted files for a day | Rejected: a purge or a move frees no space, and a slower operator still loses data |
| Publish the catalog before each pass, as for a client's write | Chosen: one rule for both irreversible effects |

| What removes or replaces a file | Why another history does not need it |
|---|---|
| Expiry, purge, abort, compaction, superseded shards | The file is unneeded in a published state, which every restorable history includes. A later removal record only permits this. |
| A completed move | Also published, and both replicas have verified the file. Repair asks all live nodes, so any map finds them. |
| A dataset's directory | Only an empty one is removed |
| Upload, rewrite and repair | Generations are random, and a file is verified before it replaces another |
| A gateway's copies of blobs | They are no replicas |
| An old backup | It drops attempts and tags retired versions. Files that had been deleted before the restore stay lost. |

## Files that become replicas without being read

Replica checks and commits test only whether a file exists, and scrubs visited only the latest and the tagged versions. In
seed 4962 with `--fork-catalog`, an upload was corrupt for many scrub intervals, until a restore made it part of the latest version.
A restored version, or a group that returns to a former replica, has the same effect.

| Option | Outcome |
|---|---|
| Verify files when they become replicas | Rejected: a restore or a commit would read up to the whole node |
| Let the simulation wait for another scrub | Rejected: the age of a defect would stay unbounded |
| Scrub every file, and rename an unneeded corrupt one | Chosen. It then counts as absent, and its intact chunks are kept. |

## Backups as roots: not built

A backup would write a record with its revision and an end time. Until then, the controller would remove no version or attempt that existed at that revision, and
a purge would only hide its dataset. Nodes delete only what a removal or a newer version has ended, so they would need no change. Three things are open:
frequent appends would fill the catalog with retained versions, a purge would free no space, and a restore from the nodes' own snapshots, which no one registers, would still need the inference of `restored_versions.cc`.

## Reaching these states in the simulation

| Schedule | Wrong deletions before the fix |
|---|---|
| Independent faults | 2 in 100,000 seeds |
| `--fork-catalog`: random nodes miss the lost writes; short retentions; fault weights per seed | 3 in 800 |
| Also a drain of a random node after the fork; not kept | 1 in 240 |
| Often exactly half of the nodes, then a new node or the drain of a refusing one | 2 in 200 |

With the fix, 1,000 seeds of the last schedule had no violation. Such a seed took 1.3 to 1.8 CPU seconds on a loaded machine.
The rates of the reused epoch and of the two causes with corrupt files were not measured; each has a test on real processes.
