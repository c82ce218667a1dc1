# A node that could not use etcd kept groups that it did not have

**Found by.** An independent tester (model), on real processes. It was in no release.

**Symptom.** A storage node was cut off from etcd, but not from its peers. When it then lost its files, or got groups of a
lost node, those groups kept a single replica for as long as the partition lasted. 0.2.0 restored them.

**Cause.** So that a slow etcd moves no replica, the controller did not exclude a node without a lease that answered a
probe. But such a node copies no files.

**Fix.** The node answers with the epoch of the placement map whose groups it has complete. It is excluded if one of its
groups has changed since, or if it lacks files.

**Cost and limits.** If a node is lost while etcd is too slow to renew any lease of its partners for
`repair_delay_seconds`, they are excluded too, as in 0.2.0.

**Test.** `faults/test_nodes_without_lease.py`
