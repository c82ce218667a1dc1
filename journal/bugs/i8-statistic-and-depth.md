# I8: other statistics and depths joined a series

- **Found by:** independent tester (model), part `sources`.
- **Symptom:** `valid_time: mean` joined `valid_time: maximum`, and `lev` 5 joined `depth` 1000.
- **Cause:** Both comparisons depended on names.
- **Fix:** `cell_methods` gets the dataset's name for time, and vertical coordinates are compared under any
  name.
- **Cost:** Affected sources must be ingested again.
- **Test:** `tests/test_ingest_coordinates.py -k "another_name or different_names"`
