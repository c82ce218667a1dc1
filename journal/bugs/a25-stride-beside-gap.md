# A25: `stride` made a cell 140 degrees wide

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** The area mean of the longitude of a dataset from 100 to 180 was 165.4 in the box [-180, 180].

**Cause.** The outer edge of a first or last cell mirrored the midpoint to its neighbour, even across a gap.

**Fix.** Such a cell keeps its source edge.

**Cost.** None.

**Test.** `tests/test_grid_edges.py::test_stride_widens_no_cell_across_gap`.
