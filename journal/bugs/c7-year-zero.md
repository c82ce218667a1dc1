# C7: the xarray engine could not read year 0

**Found by.** Independent tester (model), part `clients`.

**Symptom.** Steps of a COADS-style climatology gave `empty selection`.

**Cause.** The client turned an index into a date without a year 0, which every calendar of the server has.

**Fix.** It passes `has_year_zero=True`.

**Cost and limits.** None.

**Test.** `test_indexed_reads.py::test_year_zero_is_readable`
