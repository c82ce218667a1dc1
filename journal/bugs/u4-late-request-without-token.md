# U4: a delayed purge without a token destroyed a later ingest

- **Found by:** independent tester (model), part `suspects`.
- **Symptom:** A proxy delivered a `DELETE` after its client had timed out and a new dataset had been acknowledged.
- **Cause:** A request without a token got a new one on arrival. The gateway cannot see a delay in a proxy.
- **Fix:** Such a request has revision 0, so it is applied only as the first write to its resource. This covers
  datasets, access lists, users, filters and nodes. Tags and the ingest protocol still work without a token,
  but such a commit is applied only while the opening of its attempt is the dataset's last write.
- **Cost:** A program that writes without a token gets status 412 and must fetch one. An ingest of an older client
  fails, and must be repeated, if any other write to its dataset intervenes.
- **Test:** `tests/test_late_writes.py -k late_request_without`, `tests/test_ingest_attempts.py -k without_a_token`
