# Planning reductions over periods

## Problem

A mean over the whole box has one accumulator per cell, so merging partials is cheap. Resampling and
climatologies have one per group. A calendar-day climatology has at most one sample per group in a
task: its partial has 12 bytes per cell and step, against about 0.8 stored bytes. Anomalies and
percentiles need a cell's whole series, which lies on many nodes. The planner always merged at the
first reducer unless a later one saved a factor of 3 in decompression.

## Options

| Option | Outcome |
|---|---|
| Always merge, with all groups in the partial | Rejected by calculation: a monthly climatology of 30 years and 60,000 cells would send 1.5 GB of partials for 1.3 GB of input |
| Never merge periods; read the steps of other runs remotely | Good for days and months, of which few straddle a run. Bad after `regrid`, whose partials are 25 times smaller than the remote input. |
| The filter decides | It cannot know what earlier filters have reduced |
| The filter has both modes, and the planner compares costs | Chosen |

The cost of a candidate is its decompressed bytes, plus 1.5 per remote byte, plus 8 per byte of a
partial. Both factors are estimates, not fitted values. A merge over the whole time axis counts as
free, so that the main job keeps its merge tree and its checkpoints.

## Measurements

CPU seconds of 7 node processes for 1,096 days at 0.5 degrees (568 MB). They are single runs on an
8-core machine with a load average of 30 to 45, so only large ratios mean anything.

| Query | Task per segment | Task per run where partials are large |
|---|---|---|
| Time mean | 0.63 s, 66 MiB between nodes | 0.39 s, 24 MiB |
| Trend | 1.05 s, 193 MiB | 0.76 s, 57 MiB |
| Rolling mean, then maximum | 1.78 s, 63 MiB | 1.49 s, 25 MiB |

`5.67e-8 * sst ** 4` followed by a mean took 2.81 s, because only squares were vectorized. With
square-and-multiply over whole slots it takes 1.11 s, of which about 0.24 s is the change above.

## Wrong guesses

- `stride` requested one region per kept step. After `anomaly`, each region would have read the
  baseline again. Steps with no storage boundary between them now form one region.
- With a task per run, the climatology of 1,000 steps of 1 MiB got partials of 2 MiB and no longer
  fit on nodes of 64 MiB. Partials of several periods now have a target of 512 KiB.

## Baselines outside the box

The stream holds all steps between box and baseline, and a stage crops it afterwards. The union of
the two ranges would keep a partial first month exactly as without a baseline, but a rolling window
would then span the years between them without any error. A chain has at most one such filter,
because each doubles the passes of all earlier ones, and the planning time with them.

## Open

A calendar-day anomaly holds 4.4 kB per cell, so a tile is an eighth of a chunk and each chunk is
decompressed 8 times in each of 2 passes (4.5 s above, against 1.2 s for monthly anomalies). The
factor is constant: ten times the days took 7.8 times as long. `marine_heatwave` also stores its
baseline, so its factor grows with the baseline's length.
