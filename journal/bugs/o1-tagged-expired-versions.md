# O1: a restore's tag kept versions whose files were deleted (partly open)

**Found by.** Independent tester (model), part `operations`. The remainder of [O1](o1-restore-after-expiry.md).

**Symptom.** The cluster stayed `degraded` until an operator untagged a corrected version that had expired after the
backup. An extended version whose page had outlasted its tail shards was unreadable.

**Cause.** A restore tags retired versions without knowing whether they have expired since. Queries preferred a tagged
record to its successor.

**Fix.** Nodes delete such a record if their previous copy shows its expiry, as for
[O2](o2-backup-before-append.md), unless it is a replaced version whose blobs still exist. Queries read an extended
version from its successor if it has only the restore's tag.

**Open.** Without any copy, the cluster stays `degraded` until `dataset untag`. A lost page does not prove the expiry: a
lost write may have restored the version and appended to it, and removing the record would delete shards that only
this write's catalog names ([SM1](sm1-restore-expires-needed-version.md)). Only the operator knows whether a later
backup exists.

**Test.** `faults/test_restored_versions.py -k "degrades or backup_extends"`. The degraded cluster without any snapshot is
an expected failure.
