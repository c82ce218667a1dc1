# W9, U17: a version's record expired under its query

- **Found by:** independent testers (models), parts `writes` and `suspects`.
- **Symptom:** A query on a readable version failed with `unreadable_segments`, or started from 0 after a
  reconnection.
- **Cause:** A plan used the oldest record of its version, whose tail shards are deleted first. The id under which
  nodes keep partials included the tail's generation.
- **Fix:** A plan uses the record that expires last, so its files last at least `version_retention_seconds`. After
  that, the gateway answers `unavailable`, and the client reconnects. Partials are kept under the computation id, and
  a worker derives the plan again if a new coordinator has another specification. That also ends the hang of a cursor
  with another placement (H12).
- **Cost:** A plain download that outlasts the retention must be repeated.
- **Test:** `tests/test_merged_tails.py`
