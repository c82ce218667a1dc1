# VW3: a node joined a running cluster of another protocol version

**Found by.** Independent tester (model), part `write fixes`.

**Symptom.** No peer could reach the upgraded node, but replication was `healthy`.

**Cause.** A node recognised earlier releases by the catalog's format key, which the protocol version does not change.

**Fix.** The value of a liveness key states the protocol version, and a node waits while one differs.

**Cost and limits.** None.

**Test.** `faults/test_registration.py::test_node_waits_for_a_node_of_another_protocol`
