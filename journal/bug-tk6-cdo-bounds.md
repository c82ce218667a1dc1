# TK6: CDO's means were shorter than their periods

**Found by.** Independent tester (model), part `clients`.

**Symptom.** The duration-weighted annual sum of 1 per day was 353 after `monmean`, 273.75 after `daymean` and 334 after
`yearmean`.

**Cause.** For input without bounds, CDO writes the first and last input times as bounds.

**Fix.** If the attributes `CDO` and `frequency` name the period, bounds that lack at most one plausible input step (6
hours, 1 day or 31 days) become that period.

**Cost and limits.** Affected datasets must be ingested again. Daily means of two steps cannot be distinguished from
means of selected hours, and keep their bounds.

**Test.** `test_ingest_processed_sources.py -k "cdo_mean"`
