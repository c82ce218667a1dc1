# I18: bounds named by a path were dropped

- **Found by:** independent tester (model), part `sources`.
- **Symptom:** `--time 2020-02` returned January.
- **Cause:** References were looked up as plain names.
- **Fix:** `resolve_reference` follows paths. Absent bounds give a warning.
- **Cost:** Affected sources must be ingested again.
- **Test:** `tests/test_ingest_coordinates.py -k "by_a_path"`
