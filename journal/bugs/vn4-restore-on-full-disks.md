# VN4: full disks skip the reconciliation after a restore

**Found by.** Independent tester (model), part `collection and source fixes`. It is a regression of the fix of TM9.

**Symptom.** A replaced version expires after the backup, the restore gets no node's copy of the catalog, and the disks
of all nodes, including the gateway's, are full. The cluster stays `degraded`, even after space is freed and the nodes
restart. No data is lost.

**Cause.** `catalog/catalog_cache.cc` continues without `catalog.snapshot.before-EPOCH`, the only file from which
`RestoreReconciler` learns of the expiry.

**Fix.** Open; none was tried. The finder suggests passing the previous copy in memory. A restart before the
reconciliation would still lose that copy.

**Test.** `known_bugs/test_restore_on_full_disks.py`, an expected failure that needs mount privileges.
