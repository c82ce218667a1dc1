# S2: one query's planning blocked its gateway and could not be cancelled

**Found by.** Independent tester (model), part `stress`.

**Symptom.** Beside `points` with 100,000 positions and a `stride` in time, or alternating `stride` and `rolling_mean`,
other users' queries got only heartbeats, also after `job cancel`.

**Cause.** Planning visited the product of all stages' input regions, sorted the points again for each time step, and
checked for no interruption. Meanwhile it held the whole planning pool, for which the others waited in order of arrival.

**Fix.** `stream/region_traversal.cc` merges equal regions after each stage and polls a `PlanningMonitor`, which ends the
planning on gateways and workers when its requester is gone. `points` keeps its last regions. A planner frees the parsed
query and its headroom before the tiling. `PlanningPool` and `UserThreadPool` let users take turns, and keep a part for
others. Merging alone would admit chains that read each chunk billions of times, and whose tasks take seconds to describe
on a node's event loop, so a task may read at most 2^24 regions. Not dividing the input of `stride` behind a window would
remove the product itself, but changes tilings and thus result bytes.

**Cost and limits.** That limit is a new refusal. The exact memory bound of a chain that reads its input thousands of
times still takes long: over 12 s on an overloaded machine for `stride`, a yearly `rolling_mean` and a percentile of 30
years, and over 2 minutes with a second `stride`. That exceeds the second in which a gateway should decide, but holds only
its user's share of the plan pool ([VJ3](vj3-slow-memory-checks.md)) and can be cancelled.

**Test.** `tests/test_planning.py`, where the slow decision is an expected failure, and `user_thread_pool_test.cc`.
