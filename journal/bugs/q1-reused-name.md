# Q1: another user's ingest blocked the restore of a deleted dataset

- **Found by:** independent tester (model), part `requests`.
- **Symptom:** The owner could not restore the dataset, because that would replace the other user's.
- **Cause:** The owner was checked only if there was a latest version.
- **Fix:** While the deleted version is readable, only its owner or an administrator can reuse the name.
- **Cost:** Other users need another name, or a purge.
- **Test:** `tests/test_discarding_data.py -k reserved`
