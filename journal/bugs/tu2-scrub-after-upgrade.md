# TU2: damaged replicas of earlier releases stayed `healthy`

**Found by.** Independent tester (model), part `upgrade`.

**Symptom.** After an unverified drain (R1) and the upgrade, one failed node made segments unreadable.

**Cause.** The scrubber trusted the last pass of the earlier release for up to 14 days.

**Fix.** The progress file has a new name. A node that finds only the earlier one starts a pass.

**Cost and limits.** One scrub after the upgrade, at `scrub_bytes_per_second`.

**Test.** `test_upgrade.py -k corrupt_replica`
