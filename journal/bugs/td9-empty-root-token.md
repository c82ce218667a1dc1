# TD9: an empty `root.token` made the empty token an administrator

- **Found by:** independent tester (model), part `operator's tools`.
- **Symptom:** Requests with an empty bearer token had all roles.
- **Cause:** The hash of the empty file went into every node configuration.
- **Fix:** `cluster init` and `cluster up` refuse an empty secret, and nodes refuse the empty token whatever
  their configuration says.
- **Cost:** An affected cluster needs a new root token.
- **Test:** `tests/test_operator_files.py -k empty`
