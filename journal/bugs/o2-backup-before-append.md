# O2: a backup from before an append was unreadable a day later (partly open)

**Found by.** Independent tester (model), part `operations`.

**Symptom.** After `catalog restore --discard-newer-writes`, the whole dataset was unreadable, although the merged shards
held its values. [U5](u5-restore-drops-writes.md) had only made that option necessary.

**Cause.** The restored record named a last page and tail shards that had been collected.

**Fix.** A node that starts while a restore suspends garbage collection reads its `catalog.snapshot.before-EPOCH`. If
that copy descends from the backup and has the version as a prefix, the record gets the blobs of that prefix
(`replica/restored_versions.cc`). Gateways do so too, so one copy suffices. Records that were written after the restore
are skipped, because their version numbers may be reused.

**Cost.** After a restore, nodes are unready until they have compared the catalogs, for at most 30 s.

**Open.** Without any copy, the dataset stays unreadable. The remaining files cannot repair that: an `--update` that
corrects the last step and adds further ones leaves the same extents and version stamps as an append. Reading the merged
shards could therefore give other values under the old version's number.

The record is also left as it is if the discarded catalog, after a `dataset restore`, needs a tail in a
generation that the prefix uses in part. Garbage collection would delete that tail, and the restore could not be undone.
Restoring the node's copy and then `dataset restore` gives the old version in that case. Not tried: garbage collection
could keep such tails while a rewritten record exists.

**Test.** `faults/test_restored_versions.py`, `faults/test_backup_selection.py -k expired_append`. Both open cases
are expected failures.
