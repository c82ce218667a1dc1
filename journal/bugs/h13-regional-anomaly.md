# H13: a regional anomaly series is one task (partly fixed)

**Found by.** Independent tester (model), part `histories`.

**How it showed.** `anomaly` and `reduce_space` over a box within one spatial tile read their whole input again after
a node was killed at 70%. The result was right.

**Cause.** Each output step of `anomaly` needs the whole baseline and no task waits for another, so the filter removes
all time boundaries. The planner divides in space only where that repeats little reading.

**Fix.** With `reduce_space` or a histogram per step first, the planner divides that filter's input at runs into up to 16
time windows, and the later filters run on the merged series. With `anomaly` first, the bug is open. Time windows
would each read the baseline again, and tiles smaller than a chunk would each read the same chunks, so the climatology
has to become a stage of its own that later tasks wait for.

**Cost and limits.** Each partial covers the whole series, so a series whose partial exceeds 512 KiB stays undivided.
Over several spatial tiles, the merge order and thus the last bits can change (kernel version 7).

**Test.** `tests/test_anomaly_tasks.py`; the case with `anomaly` first is marked as expected to fail.
