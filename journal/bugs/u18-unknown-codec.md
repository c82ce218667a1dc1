# U18: undecodable shards counted as healthy

**Found by.** An independent tester (model), part `suspects`.

**Symptom.** Queries of shards that the unreleased commit 6f07657 wrote failed with "malformed frame", while scrubs
passed and replication was `healthy`.

**Cause.** Those shards have format version 2 too, but another codec. Scrubs verified only checksums.

**Fix.** A scrub decodes the largest compressed frame of each shard. If that fails despite a valid checksum, the shard
counts as one of an unknown format: it is kept, and its group is `degraded`.

**Cost and limits.** One more chunk read per shard. The shards stay unreadable, so the dataset must be ingested again.

**Test.** `tests/test_verified_replicas.py -k unknown_codec`, which overwrites a frame instead of building that commit.
