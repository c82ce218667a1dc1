# U5: a restore dropped writes that the nodes still had

- **Found by:** independent tester (model), part `suspects` (U5) and part `operations` (O2).
- **Symptom:** Revoked tokens worked again, and a version number gave other data. If the backup lacked an
  append that was over a day old, the whole dataset was unreadable.
- **Cause:** Nodes adopted any later epoch, and the command considered only the files that it was given.
- **Fix:** Copies are compared by a summary (`catalog_summary.h`). The command also reads the copy of its own
  node, and fails if a running node reports a write that its files lack. A node refuses a restored catalog
  that lacks one of its writes.
- **Cost:** Restoring an older state on purpose needs `--discard-newer-writes`.
  [O2](o2-backup-before-append.md) covers the extended datasets of such a restore.
- **Test:** `tests/faults/test_backup_selection.py -k old_backup`
