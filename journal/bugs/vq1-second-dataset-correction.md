# VQ1: `convert_units` subtracted 273.15 from a second dataset's correction

**Found by.** Independent tester (model), part `query and source fixes`.

**Symptom.** `sst - model:cool_skin` was off by 273.15. The fix of A26 caused it.

**Cause.** Every kelvin variable of a second dataset without a known word counted as a temperature, and got the outputs'
`difference`.

**Fix.** `difference` applies only to one with the name or standard name of a converted variable. Another gets an offset
only if its metadata states a temperature, and is otherwise refused.

**Cost and limits.** Such queries need `variables`.

**Test.** `test_inputs_beside_refusals.py::test_correction_of_second_dataset_gets_no_offset`
