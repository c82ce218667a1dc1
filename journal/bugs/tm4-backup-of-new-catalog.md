# TM4: a new, empty catalog was backed up beside the lost one

**Found by.** Independent tester (model), part `operator`.

**Symptom.** An empty node had created a catalog in an emptied etcd. `catalog backup` to a new path succeeded, and so did
the restore of that file, although running nodes had the real catalog.

**Cause.** Both commands ignored the nodes' copies of another identity.

**Fix.** Both fail if their catalog has never held data, and a running node reports another one that has. A node of
another cluster therefore still blocks no backup of a catalog with data.

**Cost and limits.** Stopped nodes are not considered.

**Test.** `faults/test_etcd_founding.py -k neither_backed_up`
