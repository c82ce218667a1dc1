# R17: a long series could not be ingested onto slow disks

**Found by.** An independent tester (model), part `replicas`.

**How it showed.** With syncs of 15 ms, opening an ingest of 745,000 steps exceeded the client's 60 s.

**Cause.** About 1,450 blobs were sent one by one, each with its own syncs.

**Fix.** The gateway sends up to 128 blobs at once, and a node stores those that have arrived with shared syncs. The
messages are unchanged.

**Cost.** None.

**Test.** `test_a_long_series_is_ingested_on_disks_with_slow_syncs` in `test_ingest_with_disk_faults.py`.
