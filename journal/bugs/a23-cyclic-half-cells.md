# A23: dropping a cyclic column left a hole

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** With longitudes from -180 to 180 and bounds clipped there, the globe lacked 0.3% of its area, and a
point at 179.5 was missing.

**Cause.** The repeated column was dropped together with its half of the cell.

**Fix.** The first cell takes over the western bound of the repeated one.

**Cost.** A dataset that is already stored keeps its bounds until it is ingested again.

**Test.** `tests/test_spatial_chains.py::test_cyclic_column_with_half_cells_leaves_no_hole`.
