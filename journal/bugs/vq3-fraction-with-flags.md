# VQ3: a fraction with sentinel flags was left out of means

**Found by.** Independent tester (model), part `query and source fixes`.

**Symptom.** After `--fill-value ice=251,254`, `reduce_time` omitted the variable. The fix of A22 caused it.

**Cause.** Its `flag_values` made it a flag variable.

**Fix.** Flags that are all missing values describe no valid cell, so the planner renames their attributes.

**Cost and limits.** A floating-point fraction without units still counts as a flag if it has only `flag_meanings`, or
only whole numbers in its first file.

**Test.** `test_inputs_beside_refusals.py::test_fraction_with_stated_fill_values_is_averaged`
