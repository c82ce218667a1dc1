# The expiry of records removed the attempt of a new job

**Found by.** An independent tester (model), in about 600 jobs under kills, pauses and partitions. No release has the bug.

**Symptom.** An acknowledged refresh failed with "ingest attempt ... is not open", although nothing else wrote to its dataset.

**Cause.** The controller and the dataset routes judge the current attempts by an earlier snapshot. `is_ingest_ended()` took a job
that this snapshot lacked as ended, also if it was submitted later. The cause was found by reading; the unit test reproduces it.

**Fix.** The absence of a job counts only in a snapshot that has the attempt, which is opened after the submission.

**Test.** `src/catalog/records/record_removal_test.cc`: `SnapshotFromBeforeTheSubmissionDoesNotEndTheAttemptOfAJob`.
