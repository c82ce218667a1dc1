# A30: `crop` ignored the target's longitude convention

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** A target from 0 to 358 and the box [-170, -120] gave the longitudes -170 to -120.

**Cause.** The crop was a box selection, which has the convention of its bounds.

**Fix.** The crop keeps the target's own cells, in their order.

**Cost.** A crop across the target's seam has a gap in its longitudes.

**Test.** `tests/test_spatial_chains.py::test_crop_keeps_longitudes_of_target`.
