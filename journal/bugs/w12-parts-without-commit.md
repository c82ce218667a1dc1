# W12, R5: every `--part` succeeded, and nothing was committed

- **Found by:** independent testers (models), parts `writes` and `replicas`.
- **Symptom:** Nodes were added, a disk was lost or the dataset was changed between two parts. The last one exited
  with 0 and waited for the others.
- **Cause:** Nothing recorded which parts had finished. Moves dropped the former replicas 60 s after a part had ended.
- **Fix:** etcd records the state of each part (`catalog/ingest_parts.h`). The last part commits, or fails and names
  the parts to repeat. Moves carry the uploads of finished parts along ([TR2](tr2-moves-beside-ingests.md)).
- **Test:** `tests/test_ingest_attempts.py -k last_part`, `tests/test_retention.py -k finished_part`
