# VZ7: removing a restore's tag deleted files of a tagged version (partly open)

**Found by.** Independent tester (model), part `last fixes`.

**Symptom.** In the open case of [VB4](vb4-intact-version-after-restore.md), `dataset restore` published an unreadable
version. After `dataset tag`, `untag catalog-restore-1` and an expiry, 2 of 6 shard files were gone.

**Cause.** The fix of VB6 assumed that the successor has the last steps, and gave up the version's own files.

**Fix.** The restore's tag cannot be removed while such a version has another tag, so both sets of files stay. Undoing
VB6's fix was rejected, because it would lose the successor's files in the opposite case.

**Cost and limits.** Replication can stay `degraded` until the other tag is removed. Open, with no fix tried:
`dataset restore` still uses the successor. It would have to check which shards exist.

**Test.** `faults/test_restored_versions.py -k stays`; expected to fail: `-k can_be_restored`.
