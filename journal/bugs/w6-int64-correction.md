# W6: an int64 correction was dropped

- **Found by:** independent tester (model), part `writes`.
- **Symptom:** `--update` from 2^60 to 2^60 + 1 changed nothing.
- **Cause:** Step digests hashed doubles.
- **Fix:** Digests of integer variables include the rounding error, and compare fill values as integers.
- **Cost:** Such updates must be repeated.
- **Test:** `tests/test_ingest_stored_values.py -k "last_bit"`
