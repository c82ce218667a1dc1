# O6: a node that reaches only a corrupt etcd member uses its records (open)

**Found by.** The developer of the fix of [O6](o6-corrupt-member.md).

**Symptom.** A gateway that starts with an empty disk, cut off from the two intact members, serves a corrupt user record.

**Cause.** No second member can confirm the read. It takes two faults at once.

**Failed attempt.** `ReadComparison` refused unconfirmed reads. With intact members and the same partition, all 16
writes of `faults/test_etcd_partial_partition.py` then failed. The guarantees cover that single fault, so the change was
undone.

Not tried: witnesses could send a digest of their records with each lease. That changes the protocol, and compares
nothing while two nodes are at different revisions.

**Test.** `faults/test_etcd_corruption.py -k reaches_only` is an expected failure.
