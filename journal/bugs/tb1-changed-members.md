# TB1, TB2: the configured etcd members stood for the actual ones

- **Found by:** independent tester (model), part `backup`.
- **Symptom:** A member that restarted during the move of another never voted again. The status was healthy
  while a registered member did not run, so that one more failure stopped all writes.
- **Cause:** The start guard and the status probed only the members of their configuration files.
- **Fix:** The guard also counts the members that a running peer lists. The status lists those that have never
  started.
- **Cost:** None.
- **Test:** `tests/test_cluster_problems.py -k "moved or registered"`
