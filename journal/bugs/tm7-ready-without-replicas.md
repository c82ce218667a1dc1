# TM7: a node with a replaced disk was ready before it had its replicas

**Found by.** Independent tester (model), part `operator tools`.

**Symptom.** After a replacement that took longer than `repair_delay_seconds`, `/ready` answered 200 and `is_healthy` was
true while 432 shards had one copy. `cluster restart` continued with the nodes that had those copies.

**Cause.** An excluded node has no groups, so its first check found nothing missing, and readiness was never withdrawn.

**Fix.** A check of a map that excludes the node withdraws readiness. The next complete check restores it.

**Cost and limits.** `cluster up` and `cluster restart` wait for the readmission and the copies. During the moves of an
added or draining node, all nodes stay ready, and only the replication state shows the moves.

**Test.** `test_status_of_writes.py::test_readmitted_node_without_its_replicas_is_not_ready`
