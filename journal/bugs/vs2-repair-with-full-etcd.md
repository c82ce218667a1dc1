# VS2: a full etcd prevented the repair of an exchanged disk

**Found by.** Independent tester (model), part `storage fixes`.

**Symptom.** With etcd's alarm NOSPACE, an emptied disk was not filled, so its shards kept one copy.

**Cause.** The fix of R15 recorded the new label in etcd, and a failed write ended the node's maintenance.

**Fix.** The write is repeated later, and the maintenance continues.

**Cost and limits.** None.

**Test.** `tests/test_mount_records.py -k etcd_is_full`
