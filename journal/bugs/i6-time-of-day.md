# I6: the time of day in file names was dropped

- **Found by:** independent tester (model), part `sources`.
- **Symptom:** `20200131_0600` became 00:00, so a feed skipped or overwrote steps.
- **Cause:** The patterns listed only some combinations of date and time.
- **Fix:** One expression reads the time of day after any form of date.
- **Cost:** A sequence number such as `20200131_01` is now an hour; `--time-pattern %Y%m%d` restores the date.
  `_06h` may be a duration, and is still not read.
- **Test:** `tests/test_ingest_coordinates.py -k "file_name"`
