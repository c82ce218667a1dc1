# VM9: a repeated date in a file name overrode the time of day

**Found by.** Independent tester (model), part `value and memory fixes`.

**Symptom.** `rain_20200131T0630_c20200131.nc` got the time 00:00.

**Cause.** A date without a time counted as 00:00, the earliest time of its day.

**Fix.** A repetition without a time is ignored. A first date without a time still means 00:00, so that the creation
time in `20200131_c20200131T2330` does not apply.

**Cost and limits.** None.

**Test.** `test_ingest_coordinates.py::test_file_name_gives_the_time_of_day`
