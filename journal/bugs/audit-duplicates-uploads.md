# An audit filled a disk with second copies of an open ingest's shards

**Found by.** `test_an_ingest_fills_unequal_disks_to_85_percent` under ThreadSanitizer. The release build normally ends that ingest before the first audit, at 15 s.

**Symptom.** An ingest that fitted failed with "No space left on device". No data was lost.

**Cause.** The audit copies the uploads that its node has missed. It queues up to 512 absent shards, and sleeps 50 times as long as it works, so most of them had been uploaded
before it fetched them. It stored each again, and the second copy took space until its batch of up to 1,024 shards was committed.

**Fix.** A shard that was queued as absent is not stored if a file has arrived meanwhile. A shard that has reached only the other replica is still copied.

**Test.** That test's ingest was started 0 to 10 s after its cluster, in the ThreadSanitizer build on a busy machine. Each large disk needs 56 MiB of its 60.

| | Failed ingests | Copied shards per ingest | Peak use of a large disk |
|---|---|---|---|
| Before | 2 of 6 | 112 to 514 | 60.0 MiB |
| After | 0 of 9 | 0 to 59 | 57.7 MiB |

No test forces this order of events.
