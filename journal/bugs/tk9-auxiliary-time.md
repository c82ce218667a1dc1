# TK9: an auxiliary time replaced the coordinate `time`

**Found by.** Independent tester (model), part `clients`.

**Symptom.** After `assign_coords(time=...)`, the dataset had the former dates of `time_centered`.

**Cause.** xarray drops the standard name of the new coordinate, so the auxiliary one ranked higher.

**Fix.** The file is refused if the two differ, and the error names the option for each reading. Preferring `time` was
rejected, because a forecast's reference time can have that name.

**Cost and limits.** Forecasts whose reference time is called `time` and has no standard name need `--attribute`.

**Test.** `test_ingest_processed_sources.py -k "auxiliary_time"`
