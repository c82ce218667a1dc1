# R18: a moved shard whose verification took over 30 s was never collected

**Found by.** An independent tester (model), part `replicas`.

**How it showed.** A shard of 36 MB stayed on a drained node at `disk_read_bytes_per_second=1MiB`.

**Cause.** The confirmation had a fixed timeout of 30 s.

**Fix.** The collector waits up to an hour, and stops earlier when the connection, the map or a disk changes.

**Cost.** Other collection on that node waits meanwhile.

**Test.** `test_a_moved_shard_is_collected_after_a_verification_of_over_30_seconds` in `test_verified_replicas.py`.
