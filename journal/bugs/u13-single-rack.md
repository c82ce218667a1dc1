# U13: `healthy` with both replicas in one rack

**Found by.** An independent tester (model), part `suspects`.

**How it showed.** After the last node of a rack was lost, all groups were in the other rack, and nothing said so.

**Cause.** The balancer rightly prefers two copies in one rack to one copy, but the replication state ignored racks.

**Fix.** Such a group is `degraded`, and `cluster status` names the remedy. The replicas separate again when a node of
another rack returns or is added.

**Cost.** None.

**Test.** `test_groups_with_both_replicas_in_one_rack_are_degraded` in `test_verified_replicas.py`.
