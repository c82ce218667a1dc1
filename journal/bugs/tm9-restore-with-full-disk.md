# TM9: after a restore, a node with a full disk did not start

**Found by.** Independent tester (model), part `operator`.

**Symptom.** It exited with "No space left on device" for `catalog.snapshot.before-EPOCH`.

**Cause.** Saving the previous copy was a condition of adopting a restored catalog.

**Fix.** The node only logs that error, because it has verified that the restored catalog has all its writes.

**Cost and limits.** After `--discard-newer-writes` it still exits, because it may have the last copy of those writes.

**Test.** `test_full_disks.py -k restored_catalog`
