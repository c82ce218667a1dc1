# U9: one disk with sporadic read errors failed most appends

**Found by.** An independent tester (model), part `suspects`.

**How it showed.** 12 of 20 appends failed when 1 read in 50 gave EIO.

**Cause.** The verification of a staged shard returned `io_error`, and writers bypass only `unavailable`.

**Fix.** That read error is `unavailable`, for uploads, copies, rewrites and generation.

**Cost.** None.

**Test.** `test_a_disk_that_cannot_read_staged_shards_is_bypassed` in `test_ingest_with_disk_faults.py`.
