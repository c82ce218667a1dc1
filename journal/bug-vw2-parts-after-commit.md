# VW2: a part that ran after the commit blocked moves and failed the next ingest (partly open)

- **Found by:** independent tester (model), part `write fixes`.
- **Symptom:** With more parts than segments, an empty part ran after the commit. No drain finished for a day, and a
  part of the next ingest exited with 1 although another part had merely not run yet.
- **Cause:** Since W12 that part opened a new attempt and recorded itself as finished.
- **Fix:** A part without segments records nothing. The other parts compute which parts are empty and treat them as
  finished.
- **Open:** A part with segments that is repeated after the commit has the same effects, because it equals the first
  part of a new ingest. `dataset abort` releases the moves. The failed part of the next ingest is stored, and that
  ingest commits with its last part.
- **Test:** `tests/test_parts_after_commit.py`; the open case is marked as expected to fail.
