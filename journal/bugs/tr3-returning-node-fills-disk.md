# TR3: a node that returned after its repair filled its disk

**Found by.** An independent tester (model), part `retention`.

**Symptom.** On a cluster that was 70% full, appends failed for space after the node's readmission.

**Cause.** It got other groups than it stored, and copied them before it collected the old ones.

**Fix.** A node that had no groups collects garbage before it copies. Any node with less than a quarter of its capacity
available postpones a check while its collections keep deleting moved shards. Delaying the readmission was rejected,
because it would also delete the groups that the node gets back.

**Cost and limits.** The node still copies most of its share again. The nodes that give up groups free that space only
in their next collection.

**Test.** `tests/test_disk_space.py -k return_of_a_node`
