# I5: the forecast reference time dated the values

- **Found by:** independent tester (model), part `sources`.
- **Symptom:** A forecast for 6 January was dated 1 January.
- **Cause:** The first time dimension won, and only one-dimensional coordinates counted.
- **Fix:** `find_time_coordinate` ranks all coordinates with one time per step, the reference time last.
- **Cost:** Affected sources must be ingested again.
- **Test:** `tests/test_ingest_coordinates.py -k "valid_time"`
