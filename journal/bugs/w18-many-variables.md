# W18: a repeated append failed with over 256 variables

- **Found by:** independent tester (model), part `writes`.
- **Symptom:** The comparison with the stored steps was refused.
- **Cause:** It was one query with all variables.
- **Fix:** It sends one query per 256 variables.
- **Test:** `tests/test_ingest_series.py -k more_variables`

The repetition [without the role `read`](w18-append-without-read-role.md) has its own entry.
