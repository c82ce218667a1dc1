# R1: a drain ended with one intact copy

**Found by.** An independent tester (model), part `replicas`.

**How it showed.** The remaining replica was truncated. The drain ended as `drained` and `healthy`, and the next disk
replacement lost the segment.

**Cause.** Moves tested only that files exist. A node that was asked for a file reported it as bad only if it could open
it. The collector's confirmation had the same gap.

**Fix.** Every failed open or read for another node requests a repair. Both replicas verify the shards of a group that
leaves a draining node before they report it complete.

**Cost.** A drain also reads the copies that stay, at `repair_bytes_per_second`.

**Test.** `test_a_drain_ends_with_two_intact_copies` in `test_verified_replicas.py`.
