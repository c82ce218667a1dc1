# A canonical order of sums

## Problem

The merge tree paired tasks by their index in the query, and the planner chose the task size from the query's size.
Two queries over the same cells and days therefore differed in their last bits, so no partial of one could serve the other.

Cells that differ in float64, on `generate sst --days 512 --resolution 0.5 --seed 1 --segment-shape 64,180,360` with
`quality_level >= 4`:

| Reduction | Two queries | ddc321e | Now |
|---|---|---|---|
| Mean | The globe, and lat -10:10, lon 20:60 | 808 of 1,301 | 0 |
| Mean | The globe, and one stored tile | 0 of 38,637 | 0 |
| Standard deviation | The globe, and that box | 1,298 of 1,301 | 0 |
| Regrid and mean | The globe, and that box | 0 of 343 | 0 |
| Regrid and monthly mean | March within the series, and alone | 19,238 of 49,155 | 0 |
| Regrid alone | Another box and time range | 0 of 14,834 | 0 |

`src/plan/reduction_order_test.cc` checks seeded boxes, ranges, groupings, weights, statistics, task sizes and merge stages.

## Options

Only the chosen ones were built.

| Question | Options | Reason |
|---|---|---|
| The order | Exact sums in any order; **a tree over segment ordinals** | Welford's updates have no cheap exact form, and partials would be about three times as large. |
| The ordinal of a step after a filter | Count the stream's boundaries; **look its coordinate up among the segments' end times** | `stride` skips boundaries, `rolling_mean` joins them from the query's start, and `anomaly` erases them. Coordinates survive all three. |
| The scheduler's tree | Offset the task indices; **the trie of the tasks' ordinals** | After an insertion a run is no aligned block, so its tasks differ in size. |
| A spatial reducer that is not the merge stage | Split its buffers at tiles; **request one region per tile** | One wrapper serves every mergeable reducer. |

## Costs

CPU seconds of four storage nodes on a loaded machine, for 2,048 days at 0.2 degrees in shard format 2:

| Query | ddc321e | With the order | Cause |
|---|---|---|---|
| Regrid and mean | 3.79 | 3.83 | |
| Mean of stored cells | 4.0 to 4.3 | 4.3 to 4.5 | A run needs two more accumulators. Merging and resetting them are 3% of the profile. |
| Calendar-day climatology after a regrid by 4 | 5.9 to 6.3 | 6.7 to 7.4 | Each leaf is one step, which is reset, added and merged. The pending subtrees of 366 groups make tiles a quarter as large. |

Adding a leaf of one step directly to its left sibling would save half of those merges. It was not built.

## Wrong guesses

- The sums were not the only cause. `trend` counted its years from the query's first step, so a month's slope depended on
  the earlier months. It now counts from the period's first step.
- Merging into an empty state was not exact for an infinite sample, whose product with the covariate was infinite in one
  order and NaN in the other. It is now always NaN.
- Without cuts inside a segment, a calendar-day anomaly read each chunk six times instead of three. The planner had bisected
  a tile beside a chunk boundary, which cuts in time had hidden. It now cuts at that boundary.

## Open

The order still depends on the query for a stored tile that a spatial reduction must divide to fit in memory, for an
area-weighted histogram over time, and for registered reducers. The tiles of a spatial reduction are numbered within the box,
so other boxes share its leaves but not its subtrees. The leaves of a `trend` over the whole box or a climatology depend on the first step.
