# W17: an append repeated a new surface variable on all levels

- **Found by:** independent tester (model), part `writes`.
- **Symptom:** A surface field had its values at every depth.
- **Cause:** The second scan listed new variables as if the user had.
- **Fix:** `CfOptions::implied_variable_names` keeps them apart.
- **Cost:** Such an append needs `--variables`.
- **Test:** `tests/test_ingest_coordinates.py -k "surface"`
