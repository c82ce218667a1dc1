# VQ4: `anomaly` refused a direction that it does not touch

**Found by.** Independent tester (model), part `query and source fixes`.

**Symptom.** A later mask on the wind direction was refused. The fix of A7 caused it.

**Cause.** The check covered the whole input.

**Fix.** It covers the selected variables.

**Cost and limits.** None.

**Test.** `test_inputs_beside_refusals.py::test_anomaly_may_pass_on_a_direction`
