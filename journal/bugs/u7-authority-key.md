# U7: `cluster init` overwrote `ca.key`

- **Found by:** independent tester (model), part `suspects`.
- **Symptom:** Without `ca.pem`, the command replaced the key and exited 0.
- **Cause:** Only the certificate was checked for existence.
- **Fix:** A key without its certificate is an error.
- **Cost:** None.
- **Test:** `tests/test_operator_files.py -k authority`
