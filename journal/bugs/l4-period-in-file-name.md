# L4: a file name with a start and an end time gave no date

**Found by.** Independent tester (model), part `query and source fixes`.

**Symptom.** `x_20200131_0000_20200131_2359.nc` loaded without a time axis. The fix of I6 caused it.

**Cause.** With their times of day, the two dates differed.

**Fix.** Times on one date count as one date, and the earliest applies.

**Cost and limits.** A name with a forecast's start and valid time on one day gets the start; `--time-pattern` selects
the other.

**Test.** `test_ingest_coordinates.py::test_file_name_gives_the_time_of_day`
