# H1, W8: a late commit undid a command that had nothing to change

- **Found by:** independent testers (models), parts `histories` and `writes`.
- **Symptom:** After an interrupted `--update`, the user restored the original values, which changed nothing. The
  paused gateway then committed the wrong ones.
- **Cause:** A command without changes wrote nothing, and a commit depended only on its open attempt.
- **Fix:** Such a command (`--append`, `--update`, `remove-steps` and its HTTP route) extends the dataset's write log,
  and each poll of a commit carries a new write token. A client that still waits polls again, so running ingests are
  not aborted.
- **Cost:** One etcd write per command without changes, and one read per poll. The protocol version is 3, because an
  older gateway would ignore the token. The commits of older clients have none.
- **Test:** `tests/test_ingest_attempts.py -k without_changes`
