# SM3: the restore of an old backup deleted a shard of the current catalog

**Found by.** The cluster simulation, in seed 810 at 5d03226.

**Symptom.** After a catalog fork, its restore, the restore of an old backup and a garbage collection, undoing the last
restore left a segment unreadable.

**Cause.** The fix of [VB5](vb5-repeated-restore.md) let a node use its copy from the discarded fork, in which an append
had merged the tail. The record became a prefix of that append, and only the files of that copy were protected.

**Fix.** A change must also keep the files of the node's latest copy, unless that record's blobs are lost already.

**Cost and limits.** VB5's fix applies only once the blobs of the backup's version have been collected.

**Test.** `faults/test_restored_versions.py::test_older_copy_ends_no_file_of_the_latest_one`. Seed 810 no longer reaches a restore.
