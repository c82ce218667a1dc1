# R11: a long correction never committed in a partial partition

- **Found by:** independent tester (model), part `replicas`.
- **Symptom:** With a storage node cut off from the gateways only, the commit restarted every 15 s.
- **Cause:** The node kept its lease and was readmitted after 10 s, which cancelled the commit jobs.
- **Fix:** A node that is excluded again within 30 s of its readmission stays excluded while an ingest that preceded
  both is running.
- **Cost:** The commit restarts once. Such a node can stay excluded until the end of a long upload.
- **Test:** `tests/faults/test_partitioned_corrections.py -k long_rewrite`
