# C23: the spread of dates was a date

**Found by.** Independent tester (model), part `clients`.

**Symptom.** xarray showed a standard deviation of 11 days as 2020-03-12.

**Cause.** The result kept the units `days since 2020-03-01`.

**Fix.** Outputs omit the reference time of a difference.

**Cost and limits.** None.

**Test.** `test_output_attributes.py::test_spread_of_dates_is_a_duration`
