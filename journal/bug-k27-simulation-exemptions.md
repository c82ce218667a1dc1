# K27, K28: tests that could hide bugs

**Found by.** A review (model) of the tests at 2c3af03.

**Symptom.** The simulation passed with U9, H9 and R13. Two upgrade tests never ran in CI, none opened data of
2c3af03, and the slow-link test accepted 2.5 times the link bytes, where the broken version had 2.6.

**Cause.** The simulation ignored failed writes and queries, any `not_found` beside a write, and nodes that exited.

**Fix.** During single faults, each failed operation and each failed exit of a node is a violation. `not_found` is
checked against the model. `./run test` builds ab8f75c, and the upgrade tests also open a cluster that 2c3af03 wrote.
Result frames may take 1.9 times the link bytes.

**Cost and limits.** The simulation still accepts a full disk or queue, exits during overlapping faults, and `not_found`
for an interrupted query beside a write, whose version may expire. Three placement tests still fix the compression.

**Test.** `tests/test_cluster_simulation.py`, `tests/test_upgrade.py`, `tests/test_slow_link.py`
