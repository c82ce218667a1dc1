# L5: a replacement in another calendar lost dates without `--replace`

**Found by.** Independent tester (model), part `retention`.

**Symptom.** Files with the same time numbers and another calendar replaced a dataset. Files with the same dates were
refused.

**Cause.** `validate_replacement` compared seconds since 1970, which denote another date in each calendar.

**Fix.** It compares dates.

**Cost and limits.** None.

**Test.** `test_ingest_series.py::test_replacement_compares_dates_across_calendars`
