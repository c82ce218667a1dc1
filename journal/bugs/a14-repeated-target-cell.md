# A14: `regrid` gave one cell twice

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** A dataset from 6W to 36E in the box [0, 360] gave cells at -0.5 and 359.5, each from a part of its
input.

**Cause.** The cells that cover a selection can exceed one turn. Also, a box that cuts a regional dataset gave an axis
that did not wrap, although its ends touch, so bilinear regrids, `gradient` and halos saw an edge at the seam.

**Fix.** A resolution that divides 360 compares longitudes modulo 360, and gives at most one turn. An axis whose ends
touch is periodic, also with a gap inside. `stride` closes no seam across such a gap.

**Cost.** None. Cells of a resolution that does not divide 360 still depend on the box's convention.

**Test.** `tests/test_spatial_chains.py::test_regrid_joins_cells_at_seam`, `test_gradient_crosses_seam`,
`test_nearly_global_box_repeats_no_cell`.
