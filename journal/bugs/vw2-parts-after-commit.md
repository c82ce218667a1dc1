# VW2: a part that ran after the commit blocked moves and failed the next ingest (partly open)

- **Found by:** independent tester (model), part `write fixes`.
- **Symptom:** With more parts than segments, an empty part ran after the commit. No drain finished for a day, and a
  part of the next ingest exited with 1 although another part had merely not run yet.
- **Cause:** Since W12 that part opened a new attempt and recorded itself as finished.
- **Fix:** A part without segments records nothing. The other parts compute which parts are empty and treat them as
  finished.
- **Open:** After a part with segments is repeated after the commit, a part of the next ingest can still exit with 1.
  That part is stored, and the ingest commits with its last part. No fix is possible without undoing W12: the same
  requests result from a second ingest of the same files that begins with that part and whose sources then change,
  and there the part must fail, because no other will commit. Since [TR2](tr2-moves-beside-ingests.md) the
  repeated part blocks no moves.
- **Test:** `tests/test_parts_after_commit.py`; the open case is marked as expected to fail.
