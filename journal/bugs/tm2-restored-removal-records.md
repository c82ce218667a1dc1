# TM2: a restored removal record deleted a blob that the backup lacked

**Found by.** Independent tester (model), part `operator`.

**Symptom.** An append was aborted, the catalog backed up, and the append repeated. After a restore of that backup and
`resume-gc`, undoing the restore gave an unreadable dataset.

**Cause.** Blobs are content-addressed, so the removal record of the aborted append named the header of the repeated one.

**Fix.** A restore erases the blobs from all removal records. Generations and uuids are unique, so shards stay listed.

**Cost and limits.** Blobs that awaited their deletion are reported as unknown until an operator discards them.

**Test.** `faults/test_restored_versions.py -k removal_record`
