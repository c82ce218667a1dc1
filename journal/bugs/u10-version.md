# U10: an upgrade installed nothing

- **Found by:** independent tester (model), part `suspects`.
- **Symptom:** `pip install --upgrade` kept the previous client and exited 0.
- **Cause:** Both releases had the version 0.1.0.
- **Fix:** The version is 0.2.0.
- **Cost:** None.
- **Test:** `tests/test_operator_files.py -k one_version`
