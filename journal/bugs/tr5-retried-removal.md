# TR5: a retried `remove-steps` request did not get its original response

**Found by.** An independent tester (model), part `retention`.

**Symptom.** After the dataset was deleted or replaced, the retry got status 404 or 400.

**Cause.** The route returned most errors before it read the write log.

**Fix.** It reads the log after every error but `permission_denied`.

**Cost and limits.** A user who has lost the permission gets status 403, also for a retry.

**Test.** `tests/test_ingest_attempts.py -k original_response`
