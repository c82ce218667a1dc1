# U12: scrubs verified the page cache

**Found by.** An independent tester (model), part `suspects`.

**How it showed.** Several scrubs of 17.3 MB read 41 KB from the device.

**Cause.** Verification used cached reads.

**Fix.** Every verification of a stored shard, and the scrub of blobs, first evicts the file's pages.

**Cost.** The next query of a scrubbed shard may read it from the device.

**Test.** `test_a_scrub_reads_the_device` in `test_verified_replicas.py`.
