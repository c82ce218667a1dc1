# U19 (K19): a query with a large plan failed instead of waiting

**Found by.** Independent tester (model), part `suspects`.

**Symptom.** While stalled clients filled the plan pool, such a query got `unavailable` until its client gave up after 60 s.

**Cause.** A query enters the queue with its plan in the request pool, which this plan exceeded.

**Fix.** `RequestPlanner::create_plan` drops the plan, sends heartbeats until the plan pool has room, and plans again.

**Cost and limits.** The job has the state `planning` and no queue position meanwhile, and smaller plans may overtake it.
`explain` still answers 503.

**Test.** `tests/test_planning.py::test_large_plan_is_queued`.
