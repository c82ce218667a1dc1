# A6: a regrid lost the area of cells on the box's edges

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** With centres on the edges of a box of 4 by 4 degrees, `area` after a regrid was 11% below the
source's.

**Cause.** The regrid drops target cells outside the box, so that slivers do not bias means. The outer halves of the
source's edge cells lie in them.

**Fix.** Before an area or integral, the regrid keeps those cells on the reduced axes and marks them. `reduce_space`
includes them only in `sum` and `area`. This also covers `grid`, with and without `crop`.

**Cost.** The bounds of the reduced axes include these cells.

**Test.** `tests/test_spatial_chains.py::test_regrid_keeps_area_of_cells_on_box_edges`.
