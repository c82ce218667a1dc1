# U19 (K15): a repeated append conflicted with its own commit

- **Found by:** independent tester (model), part `suspects`.
- **Symptom:** The commit of a killed run arrived while the repetition scanned its files. That failed with "was
  changed or deleted".
- **Cause:** The command did not start again from the new version.
- **Fix:** An append whose attempt cannot be opened because of another write starts again, at most five times. A
  command that replaces steps still fails, since the user has confirmed it for another version.
- **Test:** `tests/test_ingest_attempts.py -k earlier_run`
