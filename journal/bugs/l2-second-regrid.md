# L2: a second `regrid` ignored the box

**Found by.** A review (model) of the fixes for A21, A28 and A30.

**Symptom.** After a regrid to the grid of a dataset, a second regrid had values in cells outside the box, and `crop`
kept those cells.

**Cause.** `find_box_extent` guessed from the outer cells whether the box had selected the axis, without comparing
modulo 360. The crop took the first and last cell as the outer ones, which is wrong across a seam.

**Fix.** The guess is removed. The box applies to each regrid, always modulo 360, and the crop uses the cells that
overlap it.

**Cost and limits.** Such results change (kernel version 7). After an uncropped regrid, one with `resolution` now has
only the cells of the box.

**Test.** `test_spatial_chains.py::test_second_regrid_keeps_box`
