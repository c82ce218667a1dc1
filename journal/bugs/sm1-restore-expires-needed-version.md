# SM1: undoing the restore of an old backup lost data

**Found by.** The cluster simulation, seed 116 at 94f5eab. It then repeated on real processes.

**Symptom.** A version was extended by an append, the catalog was backed up, and the version was then tagged or
restored. The operator restored that backup with `--discard-newer-writes`, resumed garbage collection, and went back to
the newer catalog. The version, even if it was the latest, had unreadable segments.

**Cause.** The fix of [O1](o1-restore-after-expiry.md) stopped tagging extended versions in a restore. The record
expired in the old catalog, and garbage collection deleted its tail shards, which the newer catalog needed. The moves of
groups in that seed, which were first suspected, were harmless: both replicas confirm a file before it is deleted.

**Fix.** A restore that discards writes tags every retired version again. Without that option, nodes refuse a catalog
that lacks their writes. To keep O1 fixed, the controller ignores that tag on an extended version whose blobs no node has.

**Cost and limits.** After such a restore, the operator also untags the versions that were extended in the day before
the backup. Writes to the old catalog can end files that the newer one needs.

**Test.** `tests/faults/test_restore.py -k extended`, `tests/faults/test_backup_selection.py -k outlasts`. The
simulation's exemption of seed 116 is removed.
