# VJ4: tasks with millions of regions stalled the schedulers

**Found by.** Independent tester (model), part `query fixes`.

**Symptom.** Beside `stride`, a `rolling_mean` of 1,800 steps, `stride` and `anomaly` over 30 years, other users' point
queries took up to 20 s.

**Cause.** A scheduler traverses a task's regions on its event loop. The traversal merged equal regions only after listing
them, so the first `stride` listed 1,800 regions for each of 2,740 windows. The stalled node lost its session, and each
retry stalled a node again.

**Fix.** For a `StepwisePlan`, `stream/region_traversal.cc` first adds up the overlapping windows, and lists the input of
each step once. The regions and their request counts are unchanged. A cache per task would have left the first traversal on
the loop. `explain` also located the same task up to 1,024 times, and now takes 2 s instead of 142 s for this chain.

**Cost and limits.** Regions can be visited in another order, which changes the rounding of the planner's cost estimates
(kernel version 8). The time on the loop is still proportional to the number of a task's distinct regions.

**Test.** `tests/test_planning.py::test_admitted_chains_do_not_block_the_scheduler`. `region_limit_test.cc` compares the
counts with those of a run for 300 random chains.
