# A21: `derive` filled the cells outside a polygon

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** `polygon`, then `where(isnan(ice), 0, ice)`, then `reduce_space` gave 0.53 for a field of 1.

**Cause.** `polygon` marks outside cells only as missing, like clouds. Registered filters, constants and the zero counts
of `reduce_time` filled them too.

**Fix.** The planner repeats the polygon for these variables (`insert_polygon_masks`). After a change of grid it uses
the new cell centres. `point`, `points` and `track` end this, since their positions are explicit.

**Cost.** One more stage, `polygon_mask`. After a regrid, such a variable is missing in border cells whose centre is
outside.

**Test.** `tests/test_spatial_chains.py::test_cells_outside_polygon_stay_missing`,
`test_registered_filter_fills_no_cell_outside_polygon`.
