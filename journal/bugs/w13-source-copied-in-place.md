# W13: `cp -p` over a source committed zeros

- **Found by:** independent tester (model), part `writes`.
- **Symptom:** Most steps held 0 after a mirror job had rewritten the file during the ingest.
- **Cause:** HDF5 reads zeros beyond the end of a truncated file, and `cp -p` restored the size and modification time
  before the check.
- **Fix:** The check of [W1](w1-absent-store.md) uses `st_ctime`, which no program can restore, and the size.
- **Test:** `tests/test_ingest_attempts.py -k overwritten`
