# O1: a day-old backup left the cluster degraded

- **Found by:** independent tester (model), part `operations`.
- **Symptom:** Versions that an append had extended were unreadable, their records never expired, and no drain
  finished.
- **Cause:** The restore tagged their records, whose last blob had been collected. Expiry had to load a
  version first.
- **Fix:** A version that is a prefix of a later one gets no tag. Expiry falls back to the paths in the record
  if a blob is lost, for the expired version and for those beside it.
- **Cost:** None. [Versions that keep their tag](o1-tagged-expired-versions.md) have their own entry.
- **Test:** `tests/faults/test_backup_selection.py -k outlasts`,
  `RecordRemovalTest.RemovesVersionBesideOthersWhoseBlobsAreLost`
