# U15: gateways deleted blobs during a suspended collection

- **Found by:** independent tester (model), part `suspects`.
- **Symptom:** Blobs that the restored catalog lacked disappeared from gateways before `resume-gc`.
- **Cause:** The blob mirror did not check the suspension.
- **Fix:** It deletes nothing while the suspension lasts.
- **Cost:** None.
- **Test:** `tests/faults/test_backup_selection.py -k outlasts`
