# I19: three small misreadings

- **Found by:** independent tester (model), part `sources`.
- **Symptom:** `start_time` "1200" was a year, an absolute time was 3 s early, and `valid_max` 32768 made
  shorts unsigned.
- **Cause:** Two guesses were too broad, and absolute times bypassed the rounding of times.
- **Fix:** A `start_time` of up to six characters is ignored with a warning. Absolute times use
  `decode_time_coordinate`. A lone maximum one above the signed range implies nothing.
- **Cost:** Affected sources must be ingested again.
- **Test:** `tests/test_ingest_coordinates.py -k "four_digits or absolute"` and
  `tests/test_ingest_stored_values.py -k "signed_range"`
