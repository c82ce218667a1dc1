# TR1: the uploads of an open ingest kept disks full after their groups had moved

**Found by.** An independent tester (model), part `retention`.

**Symptom.** A first ingest filled the disks. After nodes were added, each repetition still failed for space, although
replication was `healthy`.

**Cause.** Garbage collection skipped the generations of open attempts.

**Fix.** It deletes a moved upload like a committed shard, once both replicas have verified their copies. Confirmation
is now per shard, because a failed ingest leaves some shards on one replica only, and one of those stopped the
collection of its whole dataset. A deletion excludes a concurrent commit as in
[TR7](tr7-collection-beside-commit.md).

**Cost and limits.** An upload that a replica lacks, and a segment that an unfinished commit has rewritten, stay on the
former replica until they are confirmed or the attempt ends.

**Test.** `tests/test_disk_space.py -k first_ingest`, `tests/test_moves_during_writes.py -k two_parts`
