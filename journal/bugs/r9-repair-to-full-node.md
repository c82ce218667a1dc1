# R9: a lost node's groups went to a full node and were never restored

**Found by.** An independent tester (model), part `replicas`.

**How it showed.** 10 of 50 groups kept one copy, with 66 GB free on other nodes.

**Cause.** The balancer knew nothing of space.

**Fix.** A node whose copy fails for space adds itself to `full_nodes` in the map. It keeps the groups that it had, and
the moving ones go to nodes with space. It removes the entry when an eighth of its capacity is free, after a delay that
doubles. Excluding the node was rejected, because its complete groups would fill the others.

**Cost.** A new field in the placement record, which earlier releases ignore.

**Test.** `test_a_repair_avoids_a_full_node`, and `PlacementTest.RedirectsMovesToAFullNodeWhileAnotherNodeHasSpace`.
