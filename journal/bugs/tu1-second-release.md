# TU1: a node of the second release blocked an upgraded cluster

**Found by.** Independent tester (model), part `upgrade`.

**Symptom.** A host that had missed the upgrade opened its directory, stored writes, and kept upgraded nodes from
starting. Its groups were not repaired.

**Cause.** That release knew the label's version and the catalog's format key, and any live node of another protocol
made others wait.

**Fix.** The label has version 3. The format key has the protocol version, so the two cannot diverge again. Once the key
exists, nodes wait for no earlier one, and a node of another protocol does not count as live.

**Cost and limits.** No downgrade.

**Test.** `faults/test_registration.py -k upgraded_cluster`, `test_upgrade.py -k writes_formats`
