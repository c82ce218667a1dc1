# VZ5: a refusal advised the option that was passed

**Found by.** Independent tester (model), part `last fixes`.

**Cause.** `--valid-range V=unpacked` decides the type only for floating-point ranges.

**Fix.** The message names `_Unsigned=false` with it.

**Cost and limits.** None.

**Test.** `test_ingest_tool_outputs.py -k remedy`
