# A28: thresholds dropped the packed value at the threshold

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** `sea_ice_fraction >= 1` kept no cell of an OISST file that has 41,230 such cells.

**Cause.** A float32 `scale_factor` of 0.01 is 0.009999999776, so the stored 100 decodes to less than 1. Float64
attributes do the same: 35 * 0.01 exceeds 0.35.

**Fix.** The planner moves the constant of a comparison to the decoded value that equals it (`find_equal_values`), so
the evaluator, chunk statistics and cell selection see one consistent range and are unchanged. Each stream variable
lists the packed variables that it comes from, which carries the rule through `convert_units`, `derive`, regrids and
statistics. `histogram` had the same mistake at its edges. Two alternatives were rejected: decoding with decimal
attributes changes every value, and a plain tolerance makes a packed zero satisfy `rain >= 1e-6`.

**Cost.** Counts at thresholds change. Decoded values do not. Unpacked float32 values still compare exactly.

**Test.** `tests/test_rounding.py::test_packed_value_equals_threshold` and the three tests after it.
