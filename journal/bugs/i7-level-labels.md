# I7: levels were joined by index

- **Found by:** independent tester (model), part `sources`.
- **Symptom:** Bands [nir, red] joined [red, nir], and unreadable depths became 0, 1.
- **Cause:** An unreadable coordinate counted as absent.
- **Fix:** Text labels are kept in `source_labels` and compared. Other unreadable coordinates are refused.
- **Cost:** Zarr labels are compared by the digest of their chunk, so another encoding needs the override.
- **Test:** `tests/test_ingest_coordinates.py -k "labels or unreadable_level"`
