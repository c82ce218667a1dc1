# Heatwave thresholds by sorting networks

## Problem

The cumulative intensity of 28,800 cells over ten years took 7.9 CPU seconds, and was only 1.9 times as fast as `numpy.sort` on each
window. `perf` gave 38% to quickselect, 18% to copying the windows and averaging them, and 6% to the smoothing, all one cell at a time.

## Options

| Option | Outcome |
|---|---|
| Start each selection from the previous day's threshold | Not built: it still branches for each cell. |
| A ring of sorted lists, with prefixes and suffixes as in `rolling_mean` | Not built. It needs three merges per day, but one list per day of the window: 190 MB for the median of 359 days of 30 years. |
| **Halve the range of days recursively, and add to a copy of one list the days that each half shares** | Chosen. It needs about twice the comparisons, and one list per level. |
| Keep the values of the box for the intensity, instead of a third pass | Rejected by calculation: 4 kB more per cell shrinks the tiles by as much as the pass costs. |

Each cell has a lane. A list keeps only the largest values, 16 of 110 for the 90th percentile, and missing values are minus infinity, so
cells with different counts share every instruction. Below the median the values are negated. The percentile is interpolated by the same
formula from the same two samples, and the smoothing adds in the same order, so no threshold changes.

## Measurements

CPU seconds of all nodes for that query, as means of three runs on a 32-core machine with a load average of about 100:

| Change | CPU seconds |
|---|---|
| Before | 7.9 |
| Sorting networks, and smoothing in lanes (one change) | 3.7 to 4.0 |
| Fields stored by day instead of by row, so that the later passes read them in order | 3.5 to 4.0, which is within the noise |

The selection is now 21% of the time, and the rest is flat. A tile has 2,400 cells, because a cell holds 10 kB. That is a twelfth of a
chunk, so each chunk is fetched by several tasks, three times each. The same cost keeps the planner from making more than 12 tasks.

## Definitions

Intensity is 0 outside heatwaves, like the flag, so that its `sum` is the cumulative intensity also where no heatwave occurred.
A day in a joined gap can be below the threshold; its category is 1, so that the category is positive exactly on heatwave days.

Thresholds were already [reused](partial-store.md) between queries, but only while the store keeps them. The parameter `threshold` takes them from
a saved dataset instead, and costs one branch in the filter, since an input is an ordinary column.
