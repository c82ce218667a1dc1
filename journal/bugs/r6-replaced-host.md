# R6: a replaced host confirmed commits for its id

**Found by.** An independent tester (model), part `replicas`.

**How it showed.** The old host returned, and appends were acknowledged with one copy on the registered nodes.

**Cause.** The superseded process only stopped its lease. It still answered commits, and took the id back when the
replacement stopped.

**Fix.** A process whose id another host has registered exits. A commit job runs only in the registered incarnation, and
only that reports its replicas. A process that registers checks all groups, and again after the attempts that were open
then.

**Cost.** A commit waits for the registration of a node that has just started.

**Test.** `test_a_replaced_host_stops_when_it_returns` in `test_verified_replicas.py`.
