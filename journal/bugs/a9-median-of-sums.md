# A9: a percentile of sums was converted with one offset

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** The median of monthly sums converted to 8726.85 degC instead of 805.5.

**Cause.** `make_related_variable` dropped `cell_methods`, by which the conversion recognizes a sum.

**Fix.** A related variable in the units of a sum keeps them.

**Cost.** None.

**Test.** `tests/test_quantity_kinds.py::test_median_of_sums_is_not_converted_with_offset`.
