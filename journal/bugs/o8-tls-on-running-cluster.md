# O8: `cluster up --tls` broke a running cluster

- **Found by:** independent tester (model), part `operations`.
- **Symptom:** `cluster.json` named https endpoints of http nodes, and `cluster restart --dir` could not
  connect. A new root token had the same effect.
- **Cause:** Running nodes were never compared with the files that clients get.
- **Fix:** `cluster up` restarts the nodes whose TLS setting or secrets differ. The rolling restart reads the
  client configuration again after each node.
- **Cost:** These changes interrupt the cluster.
- **Test:** `tests/test_operator_files.py -k adopts_tls`
