# VK8: more of CDO's means are shorter than their periods

**Found by.** Independent tester (model), part `source fixes`.

**Symptom.** The duration-weighted annual sum of 1 per day is 273.75 after `timselmean,4` and 334 after `yearmonmean`.

**Cause.** That of [TK6](tk6-cdo-bounds.md).

**First attempt.** The attempt at TK6 was reverted, and these files state even less.

**Fix.** Replaced by the [source profile](../design/source-profile.md): as for [TK6](tk6-cdo-bounds.md).

**Test.** `test_ingest_processed_sources.py -k "cdo_means"`
