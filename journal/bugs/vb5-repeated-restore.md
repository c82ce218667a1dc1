# VB5: a repeated restore ignored the useful copy of the catalog

**Found by.** Independent tester (model), part `restore and status fixes`.

**Symptom.** If `resume-gc` ran before the nodes started, the dataset of [O2](o2-backup-before-append.md) was
unreadable, also after a second restore.

**Cause.** Nodes read only their newest previous copy, which was the unreconciled backup.

**Fix.** For each dataset they use the newest copy whose versions differ from the restored ones. Applying every copy was
rejected, because an older one could end files that a newer one needs.

**Cost and limits.** After a restore, a starting node reads all its previous copies, one at a time.

**Test.** `faults/test_restored_versions.py -k repeated`
