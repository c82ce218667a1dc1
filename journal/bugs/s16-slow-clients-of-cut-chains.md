# S16: slow clients of cut chains stopped other users' queries

**Found by.** Independent tester (model), part `stress`.

**Symptom.** Beside 12 slow clients of a chain that was cut between nodes, another user's subset took 68 s instead of 0.2 s.

**Cause.** The oldest stalled cut stream of each job was never evicted, so one user's jobs filled the work pools, and their
consumers kept all slots while they waited for queued producers.

**Fix.** The extra slots and the preemption of [S5](s5-slow-filter.md), which protect one task per user, not per job.

**Cost and limits.** As for S5.

**Test.** `tests/test_fairness.py::test_slow_clients_slow_no_other_user`.
