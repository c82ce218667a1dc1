# Lags, levels and regions

## Problem

A regression on an index, a depth integral or the means of many regions had to be computed by the client, from the whole input.
Each needs something that a stream lacked: pairs of different time steps, several levels, or an axis of texts.

## Regression and lags

**The slope's error comes from updated residuals.** `Syy - Sxy² / Sxx` loses half of the digits of a close fit. Each sample instead adds its
squared distance from the present line, less the share that the new line removes, and a merge adds a term for the two slopes. That costs one
division per sample. `test_slope_error_of_a_close_fit_keeps_its_digits` has residuals of 1e-7 on a line that spans 30.

| Question | Options | Reason |
|---|---|---|
| The axis `lag` | In place of `level`; **in place of `time`** | A region has one level, so each lag would read the input again, and datasets with levels could have no lags. `lags` therefore excludes `resample`. |
| Division between tasks | Partials in time, with halos; **a whole series per task** | By calculation: a partial has 44 bytes per cell and lag, and a run of 128 steps only 256 bytes of input. The price is that a small query has few tasks, and a large one reads mostly from other nodes. |
| Absent steps | Count the stored steps; **count those of the cadence** | One missing day would shift every pair across it. |

Earlier steps stay packed in a ring. Of a series, it keeps one word per step.

## Levels

A filter requests one region per level for a batch of time steps, and holds the state of that batch. `find_level` skips the remaining levels once
every search has ended. A partial holds one level, so the planner merges at no stage before a filter that requests several; it finds such a
filter by its input regions, so a new one needs no trait.

**A box selects whole layers, and `range` cuts them.** Clipping layers to the box was rejected: the box selects by centres, so the layer from 640 to
780 m would still be absent from 0 to 700 m, and a box from the first to the last centre would lose two half layers. `reduce_space` also counts whole cells.

An integral alone is summed as scaled values without weights, with 12 instead of 20 bytes of state. That lowered the kernel's share of a heat content
from 37% to 23%. A loop of its own for weighted sums, tried first, gained nothing measurable: the state does not fit in L2.

Wrong guesses:

- Batches were sized only for the cache. An anomaly of the integral of 11,000 days and 75 levels then listed 825,000 regions, which took 46 MB that
  no task had declared. Batches now grow so that there are at most 16,384.
- With the kernel's own 0.4 ns per cell as the declared cost, 100 MB were one task. Reading the other levels from other nodes costs several times that.

## Regions

Each region is a list of spans of rows. Its eight lanes stay in registers for all its spans in a buffer, and are folded once per time step. The
routine of `reduce_space` folds each row, and works on words of 64 cells.

The table has the CPU time of 2,000 regions over that of `polygon` and `reduce_space` on their union. The regions tile the Earth between 70 S and 70 N.
These are means of five runs at a load average of 80 to 100, so a tenth is noise.

| Change | 0.1 degrees, 128 days | 0.25 degrees, 365 days | 0.5 degrees, 3,653 days |
|---|---|---|---|
| First version | 2.8 | 3.6 | 4.6 |
| Rasterize with counting sorts and interpolated indices; one dispatch per buffer; groups that begin with the span (one change) | 2.0 | 3.0 | 4.1 |
| Fold a region when it ends; declare the cost, which gives more tasks | 2.2 | 3.7 | |
| Read validity by words, and skip a missing tail | 2.1 | 3.5 | |

Every node parses and rasterizes the regions, which is about a third of the first column. `./run bench operations --parts regions` has inputs of 6.6 GB;
the figures are in [the measurements](../measurements/analysis-studies.md). What remains is about 20 ns per span on the loaded machine, with no hot instruction.
A span has 57, 23 and 11 cells on those grids. Overlapping regions read their cells again.

Not built:

- **Prefix sums along rows** would make a span two loads, whatever the overlap. In float64, one huge value would spoil every later region of its row. They would be
  exact for packed integers with equal longitude weights, as a second kernel.
- **Eight time steps in the lanes** would divide the cost per span by eight and remove the fold, but needs eight steps of a tile in memory, and their transposition.

**Labels are an attribute of the axis,** a JSON array into which the coordinates are indices. The catalog, the result stream and boxes needed no change, and
clients of 0.2.0 get numbers. Writers replace the coordinate by texts. A numeric coordinate with an auxiliary one for the labels would follow CF more closely,
but `sel(region="Baltic Sea")` would fail.

## Periods of days

`8 days` starts anew on 1 January, as ocean-colour composites do. Counting from the first step, as xarray does, would let a box move the periods, so no
partial could be reused and no saved dataset refreshed.

## Checks

`tests/query/test_random_chains.py` passed 400 seeds, of which CI runs 60. One differed until the reference had the coordinate tolerance at a polygon's edge.

The [earlier fuzzer of the analysis filters](differential-fuzzing.md), extended by these filters, compared 1,889 chains on seeds 84000 to 86009, with all calendars,
gaps and corrections. It skipped the cases in which that copy's model predates A6, A15, A21 and A30, and registered filters after `reduce_levels`, which see the
middle of the layers as their level. Two chains differed, both in the longitudes of a bilinear `regrid` in a box of 359 degrees. The further cells lie in the box
modulo 360, which that model ignores. An independent tester (model) then compared 540 regrids of five datasets with release 0.2.0, by three methods, most of them in boxes of 358 to 360 degrees.
Both refused the same 9. The others had the same longitudes and missing cells, and values within 4e-12 of their magnitude.

xarray decodes a missing time as 1970-01-01 in calendars that need cftime, which `time_of_max` exposed. [Other units](../bugs/missing-time-as-epoch.md) prevent that.
