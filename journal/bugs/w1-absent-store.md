# W1: a repeated ingest committed the fill values that a failed run had read

- **Found by:** independent tester (model), part `writes`.
- **Symptom:** A Zarr store was briefly absent. The ingest failed, and its repetition committed steps of NaN.
- **Cause:** Absent chunks read as fill values and were uploaded at once. The source was checked only before the
  commit, and the next run reused the shards.
- **Fix:** After each chunk read, `is_read_consistent` compares the change times of the source and of the chunk's
  file, or of its nearest existing directory, with those of the scan. No cell of a changed source reaches a shard.
  Ending the attempt instead would not cover a killed client, or another `--part` that commits.
- **Cost:** Two or three `stat` calls per chunk. A `chmod` or a new hard link during the ingest fails it too.
- **Test:** `tests/test_ingest_attempts.py -k briefly_absent`
