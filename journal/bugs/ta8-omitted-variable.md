# TA8: a name in `variables` was accepted and omitted

**Found by.** Independent tester (model), part `chains`.

**Symptom.** `["spread", "sst_mean"]` gave only `spread`.

**Cause.** The check accepted any variable of any stage, also one that only filters read.

**Fix.** The name must be an output of a stage. The error says to list its source, `sst`.

**Cost and limits.** Such queries are refused.

**Test.** `test_quantity_kinds.py::test_listed_variable_is_not_omitted`
