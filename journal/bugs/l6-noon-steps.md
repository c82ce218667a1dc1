# L6: steps at 12:00 could not be added to a daily dataset

**Found by.** Independent tester (model), part `query and source fixes`.

**Symptom.** They were refused as duplicates of the steps at 00:00. The fix of TF3 caused it.

**Cause.** Only the spacing of the stored steps decided.

**Fix.** Steps are distinct if the new files are themselves at most 12 hours apart, or if all variables state `time:
point`. The error names that attribute.

**Cost and limits.** Daily files at 12:00 without it are still refused, because nothing distinguishes them from a
reprocessing with other labels (TF3).

**Test.** `test_ingest_series.py -k to_a_daily_series`
