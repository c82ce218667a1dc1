# TR4: a purge freed no space during a drain or repair

**Found by.** An independent tester (model), part `retention`.

**Symptom.** The receiving nodes deleted nothing until the end, and kept copying the purged dataset.

**Cause.** Collection follows the replica check in one thread, and the check used one snapshot of the catalog.

**Fix.** A check yields to a collection after copying or verifying for `garbage_collection_interval_seconds`, and
continues with a new snapshot. It yields only after progress.

**Cost and limits.** Each continuation tests again that the earlier files exist, for at most a fifth of its time, and
copying pauses during the collections.

**Test.** `tests/test_disk_space.py -k during_a_drain`
