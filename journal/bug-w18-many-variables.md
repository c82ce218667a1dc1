# W18: a repeated append failed with over 256 variables

- **Found by:** independent tester (model), part `writes`.
- **Symptom:** The comparison with the stored steps was refused.
- **Cause:** It was one query with all variables.
- **Fix:** It sends one query per 256 variables. Not fixed: without the role `read`, a repetition needs
  `--skip-existing`, since a comparison would reveal stored values.
- **Test:** `tests/test_ingest_series.py -k more_variables`
