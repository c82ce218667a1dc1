# H6: a repeated append succeeded before its version was published

- **Found by:** independent tester (model), part `histories`.
- **Symptom:** A partitioned gateway answered with the previous version for up to a second after the command had
  succeeded.
- **Cause:** A command without changes was acknowledged from a read.
- **Fix:** The write of [H1](h1-late-commit.md) publishes the catalog.
- **Cost:** Such a command needs etcd and the witnesses.
- **Test:** `tests/test_freshness.py -k repeated_append`
