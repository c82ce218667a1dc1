# I11: Zarr codecs were refused, and nested keys not found

- **Found by:** independent tester (model), part `sources`.
- **Symptom:** NCZarr stores were refused, and an old nested store loaded as missing.
- **Cause:** Codec configurations were assumed to be the usual ones, and an unstated separator to be a dot.
- **Fix:** The shuffle size, checksum location and transposition before sharding apply. Without a stated
  separator, the directory decides.
- **Cost:** One directory listing per array without a separator.
- **Test:** `tests/test_ingest_stored_values.py -k "codec or nested"`
