# U2: a scheduled backup replaced the good one

- **Found by:** independent tester (model), part `suspects`.
- **Symptom:** `catalog backup` exited 0 with a rolled-back or new, empty catalog.
- **Cause:** It compared the catalog with nothing.
- **Fix:** It fails unless the catalog continues the file at the path and the copies of the nodes that refuse
  etcd.
- **Cost:** A path cannot be reused for another cluster.
- **Test:** `tests/faults/test_backup_selection.py -k replaces_no_backup`
