# O13: the first month of a feed lost its last day

- **Found by:** independent tester (model), part `operations`.
- **Symptom:** A sum weighted by duration over January to March was 90 days instead of 91.
- **Cause:** A single step from 1 to 31 January may be one of 30 days, so it was stored as stated, and appends never
  changed it.
- **Fix:** The change that adds the second step corrects the bounds. The first version keeps its own record, so its
  results stay the same.
- **Cost:** A dataset that an earlier release has extended already is corrected only by a new ingest.
- **Test:** `tests/test_ingest_series.py -k second_step`
