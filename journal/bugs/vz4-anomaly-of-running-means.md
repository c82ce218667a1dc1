# VZ4: an anomaly of running means was refused as a climatology

**Found by.** Independent tester (model), part `last fixes`.

**Cause.** The fix of VN1 accepted only windows after the subtraction.

**Fix.** It accepts them before it too.

**Cost and limits.** None.

**Test.** `test_ingest_tool_outputs.py -k running_means`
