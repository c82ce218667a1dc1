# A series with a time zone was shifted by one period

**Symptom.** A daily or monthly pandas series with an index in a time zone east of Greenwich gave each step the value of the next day or month.

**Cause.** The local midnight that labels a period was converted to UTC, where it lies in the previous period.

**Fix.** A series of local midnights keeps its dates. Other times are still instants. The first fix was in the Python client, so the same series was still
shifted as a CSV file of `Series.to_csv()`, and as JSON. The planner now applies the rule for all clients. A daily dataset whose own steps are local midnights,
stored in UTC, needs a series in UTC.

**Test.** `test_local_midnights_label_their_own_dates`, `test_other_local_times_remain_instants` and the case `time_zone` of the series file in
`tests/query/test_named_inputs.py`. They compare results, and replace a test of the JSON that Python sent.

**Found by.** An independent tester (model), and the other clients by a second one.
