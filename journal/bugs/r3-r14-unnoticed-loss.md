# R3, R14: a node that lost most of its files stayed `complete`

**Found by.** An independent tester (model), part `replicas`.

**How it showed.** After a purge, or during a slow `rm -rf`, the cluster was `healthy` with single copies. The next disk
replacement lost data.

**Cause.** Sixteen watched paths stood for the whole disk. Collection cleared them, and new copies replaced them.

**Fix.** `ReplicaAuditor` tests the existence of every shard and blob of the complete groups, with 15 s between passes.
An absent file starts a check of all groups and a scrub. A node checks all groups when it starts, so an upgrade restores
earlier losses. The mutant `omit_second_replica` also disables the audit, which would restore the omitted replicas
before the checker misses them.

**Cost.** 2% of one thread. A loss is noticed only by the next pass, which takes about 50 times as long as the lookups.

**Test.** `test_deleted_files_are_restored_after_a_purge_without_any_query` in `test_verified_replicas.py`.
