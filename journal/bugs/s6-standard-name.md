# S6: any `ingest` user could change the standard name of another's dataset

- **Found by:** independent tester (model), part `stress`.
- **Symptom:** After such an append, `convert_units` gave other values for the owner's steps.
- **Cause:** An append replaced all attributes of the variables, and needed the owner only if it discarded steps.
- **Fix:** For other users, the gateway refuses another standard name and keeps the stored attributes. They can only
  add `appended_*` ones.
- **Test:** `tests/test_ingest_attempts.py -k "standard_name or another_user"`
