# TA7: a direction that is no output had an anomaly

**Found by.** Independent tester (model), part `chains`.

**Symptom.** 350 and 10 degrees had the anomalies 170 and -170. The fix of VQ4 caused it.

**Cause.** The check covered only outputs, unlike the default of `anomaly`.

**Fix.** It covers that default.

**Cost and limits.** None.

**Test.** `test_quantity_kinds.py::test_direction_that_is_no_output_has_no_anomaly`
