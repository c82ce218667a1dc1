# U8: a repeated ingest never replaced a corrupt upload

**Found by.** An independent tester (model), part `suspects`.

**How it showed.** Each repetition said that a shard was lost, and did not send it.

**Cause.** Uploads are listed by existence, and the repair ignored shards that no version has.

**Fix.** A node renames a corrupt shard of an open ingest when a copy or a read finds it. The commit then copies it, or
the repetition sends it.

**Cost.** None.

**Test.** `test_a_repeated_ingest_replaces_a_corrupt_upload` in `test_ingest_with_disk_faults.py`.
