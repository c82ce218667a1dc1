# VK3: exact bounds of a partial period were extended

**Found by.** Independent tester (model), part `source fixes`.

**Symptom.** `cdo yearmean` of January to November lasted 365 days instead of 334.

**Cause.** The fix of [TK6](tk6-cdo-bounds.md) assumed the step of CDO's input.

**Fix.** That fix is reverted, and ingest warns instead.

**Cost and limits.** TK6 is open again.

**Test.** `test_ingest_processed_sources.py -k "cdo_mean_lasts"`
