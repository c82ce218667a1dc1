# H13: a regional anomaly series is one task (open)

**Found by.** Independent tester (model), part `histories`.

**How it showed.** `anomaly` and `reduce_space` over a box within one spatial tile read their whole input again after
a node was killed at 70%. The result was right.

**Cause.** Each output step of `anomaly` needs the whole baseline and no task waits for another, so the filter removes
all time boundaries. The planner divides in space only where that repeats little reading.

**Fix.** None yet. Time windows would each read the baseline again, and tiles smaller than a chunk would each read the
same chunks, so neither lowers the work that a failure loses. With `reduce_space` first, that filter could also merge
along time. With `anomaly` first, the climatology has to become a stage of its own that later tasks wait for.

**Test.** `tests/test_anomaly_tasks.py`, marked as expected to fail.
