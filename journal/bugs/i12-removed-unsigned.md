# I12: removing `_Unsigned` left values unsigned

- **Found by:** independent tester (model), part `sources`.
- **Symptom:** The fill value became data.
- **Cause:** The readers applied the attribute before the overrides.
- **Fix:** It is applied after them.
- **Cost:** Affected sources must be ingested again.
- **Test:** `tests/test_ingest_stored_values.py -k "removed_unsigned"`
