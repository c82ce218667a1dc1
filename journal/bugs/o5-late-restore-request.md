# O5: a late request of a restore undid later writes

- **Found by:** independent tester (model), part `operations`.
- **Symptom:** After a partition during `catalog restore`, a dataset went back one version, or the catalog was
  partial.
- **Cause:** The deletion and the puts were unconditional, and the etcd client repeats a request that times
  out.
- **Fix:** Each transaction of a restore is conditional on the previous revision of one fence key, which
  outlasts restores (`RestoreWriter`). `resume-gc` and `discard-files` had the same mistake, and are
  conditional too.
- **Cost:** None; keys are now written in batches.
- **Test:** `tests/faults/test_backup_selection.py -k late`
