# I16: 12-bit integers lost their sign

- **Found by:** independent tester (model), part `sources`.
- **Symptom:** -5 was read as 4091.
- **Cause:** The file's type served as the memory type.
- **Fix:** HDF5 converts to the native type, and chunks of reduced precision are not read directly.
- **Cost:** Affected sources must be ingested again.
- **Test:** `tests/test_ingest_stored_values.py -k "reduced_precision"`
