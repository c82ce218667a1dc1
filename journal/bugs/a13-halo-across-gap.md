# A13: a halo held the cells beyond a gap

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** For a dataset from 6W to 36E in the box [0, 360], a registered filter's eastern halo of 36E held the
values of 6W.

**Cause.** A halo is a range of indices, and the axis has a gap between two consecutive indices.

**Fix.** The planner fills each gap in latitude or longitude with missing cells before such a filter, and removes them
after it (`insert_gap_padding`). The halo at the seam follows from the fix of A14.

**Cost.** Two more copies of the cells, only on axes with gaps.

**Test.** `tests/test_spatial_chains.py::test_halo_crosses_seam_but_no_gap`.
