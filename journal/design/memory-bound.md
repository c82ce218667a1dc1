# The memory bound of a query

## Problem

Admission examined at most 256 tasks, and only if the planner's own estimate was near a pool's size. That
estimate is of the tile with the most cells, which need not be the month with the most steps. Such queries were
accepted and then failed. The combine pool was checked for the first result segment only, and the `filter` pool
not at all.

## Options

| Option | Assessment |
|---|---|
| Examine every task | At the measured 20 microseconds per task, about 6 s for 312,500 tasks. |
| Examine one task with the largest extent on each axis | Not a bound: a reader's memory depends on the alignment with segments, and filters may change their method with the size. |
| Let each filter declare a bound | A second declaration per filter, which can disagree with its allocation. |
| Group positions on each axis into classes, and examine each combination of classes | Chosen. It assumes no monotonicity, and is exact, so it refuses nothing that fits. |

Two positions on an axis are equivalent if, with the other axes fixed at the largest task, every stream's regions
have the same extents, scratch memory and alignment with storage. This assumes that axes are independent. A
track after a reducer breaks that; it shows as task counts that vary along another axis, and then every task is
examined. A seeded test compares the result with the maximum over all tasks, and requires equality.

Mask, regrid and time mean over 338,400 segments at 0.01 degrees; CPU time of one run on a busy machine:

| Target grid | One mean | Monthly means |
|---|---|---|
| 0.25 degrees | 2 tasks, below 1 ms | 42 tasks, 1 ms |
| 0.9 degrees | 18 tasks, below 1 ms | 378 tasks, 7 ms |
| 0.0125 degrees | 2 tasks, 1 ms | 15 tasks, 3 ms |
