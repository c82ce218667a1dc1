# VJ3: one user's slow memory checks filled the plan pool

**Found by.** Independent tester (model), part `query fixes`.

**Symptom.** Beside eight queries of one user that stayed in `planning`, another user's query with a large plan got a slot
but did not run.

**Cause.** The memory check holds a query's plan, can take minutes, and precedes admission, so no per-user limit applied.

**Fix.** `MemoryChecker` runs the checks of queries and of `explain`. A check that has taken 1 s continues only if its
user's slow checks hold at most a quarter of the plan pool, or it is the only one. Otherwise it frees its plan, waits for
that share, and plans again. A limit on the number of checks would also make ordinary queries wait behind slow ones.

**Cost and limits.** A waiting check repeats its planning and 1 s of checking, and waiting checks have no order. Several
users together can still fill the pool, as they can with running queries.

**Test.** `tests/test_planning.py::test_memory_checks_delay_no_other_user` and `test_waiting_memory_checks_continue`
