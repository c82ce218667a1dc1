# A26: `convert_units` skipped a second dataset's variable

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** After a conversion to degC, `sst - model:sst` was -272.15 instead of 1.

**Cause.** The default of `variables` has only outputs.

**Fix.** The default includes a second dataset's variables that have convertible units. A variable of the same dataset
that is no output is still converted only if `variables` names it, as the manual states.

**Cost.** A later threshold on the second dataset's variable is now in the new units.

**Test.** `tests/test_quantity_kinds.py::test_conversion_includes_second_dataset`.
