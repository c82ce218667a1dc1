# K27, K28: tests that could hide bugs

**Found by.** A review (model) of the tests at 2c3af03.

**Symptom.** The simulation passed with U9, H9 and R13. Two upgrade tests never ran in CI, none opened data of
2c3af03, and the slow-link test accepted 2.5 times the link bytes, where the broken version had 2.6.

**Cause.** The simulation ignored failed writes and queries, any `not_found` beside a write, and nodes that exited.

**Fix.** During single faults, each failed operation and each failed exit of a node is a violation. `not_found` is
checked against the model. `./run test` builds ab8f75c, and the upgrade tests also open a cluster that 2c3af03 wrote.
A limit of 1.9 times the link bytes for result frames was exceeded once on an overloaded machine, and was withdrawn
without finding the cause. That part of K28 is open.

**Cost and limits.** The simulation still accepts a full disk or queue, and exits during overlapping faults. A stricter
version had 10 violations in 11,869 seeds at 04a5966, all of them documented behaviour, which it now accepts too:

| Seeds | Error |
|---|---|
| 1591, 2752, 4902 | A query outlasted the retention of a discarded version |
| 4942, 7749, 10615 | A write failed while etcd as a whole was unavailable |
| 2238, 8819, 10684, 11172 | Two successive faults hit one ingest, which had to be repeated |

Three placement tests still fix the compression.

**Test.** `tests/test_cluster_simulation.py`, `tests/test_upgrade.py`, `tests/test_slow_link.py`
