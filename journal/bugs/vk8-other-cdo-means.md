# VK8: more of CDO's means are shorter than their periods

**Found by.** Independent tester (model), part `source fixes`.

**Symptom.** The duration-weighted annual sum of 1 per day is 273.75 after `timselmean,4` and 334 after `yearmonmean`.

**Cause.** That of [TK6](tk6-cdo-bounds.md).

**Fix.** Open. The attempt at TK6 was reverted, and these files state even less.

**Cost and limits.** Ingest warns and names `--attribute time:bounds=`. A file of one step causes no warning unless its
`frequency` is `day`, `mon` or `year`.

**Test.** `test_ingest_processed_sources.py -k "cdo_mean"`
