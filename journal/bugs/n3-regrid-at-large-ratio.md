# N3: packed zeros became non-zero at large regrid ratios

**Found by.** Independent tester (model), part `kernels`.

**How it showed.** Dry cells with `add_offset` 327.67 had 2.7e-12 mm after a regrid from 0.05 to 60 degrees.

**Cause.** The error of the mean of the stored values exceeded the 64 ulp within which it was rounded to an integer.

**Fix.** Zeros are summed as 0 (see N4). For other constants the limit is 16,384 ulp, which moves a mean by at most
4e-12 of its value.

**Cost.** None.

**Test.** `tests/test_rounding.py::test_regrid_keeps_equal_packed_values_at_large_ratio`.
