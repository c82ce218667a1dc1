# U19 (K14): `nearcut resume` failed at a full queue

- **Found by:** independent tester (model), part `suspects`.
- **Symptom:** A client that was killed before its query was accepted could not be resumed under overload.
- **Cause:** Only a request with a cursor waited for a refusal to end.
- **Fix:** Every resumption waits.
- **Test:** `tests/test_admission.py -k never_accepted`
