# N2: the regrid of a constant exceeded it

**Found by.** Independent tester (model), part `kernels`.

**How it showed.** After `regrid`, a third of a float32 field of 100 was 100.00000000000001, which `histogram` dropped.

**Cause.** Only means of integers were corrected for rounding.

**Fix.** Each mean of floating-point values is clamped to the extremes of its valid input (`value_bounds.cc`).
[A later change](../design/fused-path.md#means-of-floats) measured and removed most of its cost.

**Cost.** A regrid of other than 8-bit and 16-bit integers makes a second pass over its input, and reserves one more
buffer per variable. Not measured.

**Test.** `tests/test_rounding.py::test_mean_of_equal_values_is_that_value`.
