# N4: a large `add_offset` made regrids inaccurate

**Found by.** Independent tester (model), part `kernels`.

**How it showed.** For int32 values below 1.2e-4 with `add_offset` 256, the error was 5.7e-10 of the largest input.

**Cause.** The mean was taken of stored values, so its error was relative to the offset.

**Fix.** Integers of up to 16 bits are summed relative to the stored value of zero. All other types are decoded first.

**Cost.** Two more integer operations per row of eight target cells. Last bits of results change.

**Test.** `tests/test_rounding.py::test_regrid_error_is_independent_of_offset`.
