# W2: an attempt was continued with another `--rename`

- **Found by:** independent tester (model), part `writes`.
- **Symptom:** The dataset mixed two source variables.
- **Cause:** The fingerprint of an attempt covered the files, but not how they are read.
- **Fix:** It includes the renamings, the time pattern and all overrides. The other options are part of the requested
  dataset.
- **Cost:** An ingest that an earlier release has begun starts again.
- **Test:** `tests/test_ingest_attempts.py -k another_renaming`
