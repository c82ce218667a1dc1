# VW1: an ingest without changes failed a running removal

- **Found by:** independent tester (model), part `write fixes`.
- **Symptom:** Python's `remove_steps` rewrote all segments and then failed with "was changed by another request",
  because an `ingest --append --skip-existing` had found nothing new in the meantime.
- **Cause:** Since H1 such an ingest outdates write tokens, and Python keeps one token for all requests of a removal.
- **Fix:** With `renew_token=true`, which Python passes, the route returns status 202 and a newer token with the same
  write id while the attempt is open. No client receives the response to a late request, so that one has no effect.
- **Cost:** An HTTP program that keeps one token and omits the parameter still gets status 412, because its requests
  cannot be told from late ones. Status 202 would make it poll forever.
- **Test:** `tests/test_writes_beside_empty_ingests.py`
