# I2: a valid range of another type masked valid cells

- **Found by:** independent tester (model), part `sources`.
- **Symptom:** Packed percentages with an int64 range lost all values above 50.
- **Cause:** Only floating-point ranges counted as another type, and Zarr ranges counted as wide integers.
- **Fix:** If the type differs or is unknown, the values decide. A range that removes values which are valid
  in the other reading is refused.
- **Cost:** Such variables are read during the metadata scan, unless `--valid-range` is given.
- **Test:** `tests/test_ingest_stored_values.py -k "range"`
