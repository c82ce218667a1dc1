# O12: an earlier `discard-files` deleted a later append

- **Found by:** independent tester (model), part `operations`.
- **Symptom:** After a restore, both replicas of an append that the backup lacked were deleted.
- **Cause:** The removal record matches by prefix, and the restore had made the newer files unknown.
- **Fix:** Backups and restores drop the records of `discard-files`.
- **Cost:** Files that were not yet deleted must be discarded again.
- **Test:** `tests/faults/test_backup_selection.py -k has_no_discards`
