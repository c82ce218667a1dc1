# R13: the files of an open ingest kept one copy

**Found by.** An independent tester (model), part `replicas`.

**How it showed.** An ingest failed when a node died, if another had been down earlier and had recovered.

**Cause.** Only the commit copied the blobs and shards that a node had missed.

**Fix.** A node copies them when it starts or a disk changes, and each audit pass does so too.

**Cost.** While an ingest is open, the audit asks the other replica for the absent shards, within its 2% of a thread.

**Test.** `test_a_returning_node_copies_the_uploads_of_an_open_ingest` in `test_ingest_with_disk_faults.py`.
