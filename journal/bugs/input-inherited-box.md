# The values of a named input depended on the query's box

**Found by.** The author of named inputs (model), who documented it for `regrid`. The other filters were found while fixing that.

**Symptom.** An input that inherited the box had wrong outer cells: partial means after a conservative `regrid` or the binning of a swath, missing
values after `nearest` and `bilinear`, and one-sided differences after `gradient`. In time, the first and last period of a `resample` were partial
beside whole monthly means, the windows of `rolling_mean` were cut, and a heatwave that began before the box was missed. No release had it.

**Cause.** A box selects stored cells by their centres, but an input is joined by its output cells. The box was widened only if a cell was absent, not if it was incomplete.

**Fix.** `compute_covering_box()` starts from the edges of the joined cells, and adds what each stage of the input reads, as its traits declare. On a projected grid it adds the
cells that cross the edge. A default baseline would grow with the box, so it is written into the filter.

| Option | Outcome |
|---|---|
| **Margins from the stages' traits** | Chosen. It reads 1.5 cells more per side and stage. |
| Inherit no bounds, and let tasks request regions | Rejected: a broadcast input would compute the whole globe and series, and a default baseline would become the whole series. |
| Trace `get_input_regions()` through a plan without bounds | Rejected: that plan can be refused where the box is not, and the regions of a projected grid are whole tiles. |

**Cost and limits.** A margin can reach into further chunks. With `stride` and such a filter, the input reads the whole axis, and is refused if its cells then differ from those of a query that has the same stride.
A window that precedes an explicit `baseline` outside the box is still cut at the baseline's far end, as in any query.

**Test.** `tests/query/test_input_boxes.py`, of which 22 cases failed before. The reference of `test_input_reference.py` now computes each input without a box, and its boxes cut through cells; 2 of its 48 seeds failed before.
