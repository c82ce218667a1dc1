# A22: a floating-point flag variable was averaged

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** The classes 1 and 3 of a float32 `ice_edge` had the mean 2.

**Cause.** CF flag attributes counted only for integers or known names, against the manual.

**Fix.** They count for every variable without units.

**Cost.** None.

**Test.** `tests/test_quantity_kinds.py::test_floating_point_flag_is_not_averaged`.
