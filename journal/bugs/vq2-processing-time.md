# VQ2: a processing time dated an analysis

**Found by.** Independent tester (model), part `query and source fixes`.

**Symptom.** Data of 2020 were dated 2024. The fix of I5 caused it.

**Cause.** Any variable with time units outranked a `forecast_reference_time`.

**Fix.** Only a stated valid time or a dimension's coordinate does.

**Cost and limits.** None.

**Test.** `test_inputs_beside_refusals.py::test_processing_time_does_not_date_an_analysis`
