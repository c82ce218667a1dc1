# TM8: a restore preferred a backup to its node's copy after an expiry

**Found by.** Independent tester (model), part `operator`.

**Symptom.** A deleted dataset had expired after the backup. The restore tagged its version, and all groups were `degraded`.

**Cause.** The copy of the `--config` node counted only if it had other client records or another placement.

**Fix.** It also counts if it continues the file and has fewer retired versions. Otherwise the backup is still preferred,
because it has keys that no node caches. On other hosts, the fix of [O1](o1-tagged-expired-versions.md) applies.

**Cost and limits.** A gateway that was removed after the backup is registered again; repeat `cluster remove`.

**Test.** `faults/test_restored_versions.py -k prefers_the_copy`
