# A series with a time zone was shifted by one period

**Symptom.** A daily or monthly pandas series with an index in a time zone east of Greenwich gave each step the value of the next day or month.

**Cause.** The local midnight that labels a period was converted to UTC, where it lies in the previous period.

**Fix.** An index of local midnights keeps its dates. Other times are still instants.

**Test.** `tests/clients/test_series_time_zones.py`.

**Found by.** An independent tester (model).
