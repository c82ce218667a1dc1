# N1: `convert_units` took effect after a later `regrid`

**Found by.** Independent tester (model), part `kernels`.

**How it showed.** Exact zeros in degC became 6e-14 of either sign, so 320 of 3,200 cells had frost days.

**Cause.** The filter only set the column's scale and offset, which the regrid passed on.

**Fix.** It computes the values.

**Cost.** One more pass over the converted values. Not measured.

**Test.** `tests/test_arithmetic_limits.py::test_conversion_precedes_later_regrid`.
