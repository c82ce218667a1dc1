# W18: a repeated append failed with over 256 variables

- **Found by:** independent tester (model), part `writes`.
- **Symptom:** The comparison with the stored steps was refused.
- **Cause:** It was one query with all variables.
- **Fix:** It sends one query per 256 variables.
- **Still open:** Without the role `read`, a repetition needs `--skip-existing`. Any comparison, also on the server, lets
  that user test guesses of stored values. A fix needs a record of the source files of each step, which versions lack.
- **Test:** `tests/test_ingest_series.py -k more_variables`. Expected to fail:
  `tests/known_bugs/test_writes.py::test_append_is_repeatable_without_the_read_role`.
