# W12, R5: every `--part` succeeded, and nothing was committed

- **Found by:** independent testers (models), parts `writes` and `replicas`.
- **Symptom:** Nodes were added, a disk was lost or the dataset was changed between two parts. The last one exited
  with 0 and waited for the others.
- **Cause:** Nothing recorded which parts had finished. Moves dropped the former replicas 60 s after a part had ended.
- **Fix:** etcd records the state of each part (`catalog/ingest_parts.h`). The last part commits, or fails and names
  the parts to repeat. Moves keep their former replicas while an attempt has a finished part.
- **Cost:** Moves, and so drains, finish only when that ingest is committed, aborted or has expired.
- **Test:** `tests/test_ingest_attempts.py -k last_part`, `tests/test_retention.py -k finished_part`
