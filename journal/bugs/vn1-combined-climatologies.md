# VN1: a difference of climatologies was shifted by six months

**Found by.** Independent tester (model), part `collection and source fixes`.

**Symptom.** `cdo ymonsub` of two `ymonmean` files loaded with a warning, and January had the values of July.

**Cause.** The fix of VK10 took every `ymonsub` in `history` for an anomaly series.

**Fix.** It does so only if a later `run` or `tim` operator explains the long bounds.

**Cost and limits.** None.

**Test.** `test_ingest_tool_outputs.py -k climatologies`
