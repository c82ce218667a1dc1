# VZ3: `--valid-range unpacked` made values with the range 0 to 65535 signed

**Found by.** Independent tester (model), part `last fixes`.

**Cause.** The fix of VN2 covered every floating-point range.

**Fix.** The whole range of the unsigned type implies that type again. No value can contradict it, so all files agree.

**Cost and limits.** None.

**Test.** `test_ingest_tool_outputs.py -k whole_type`
