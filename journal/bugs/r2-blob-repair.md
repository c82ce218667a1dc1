# R2: a corrupt or absent blob was not repaired

**Found by.** An independent tester (model), part `replicas`.

**How it showed.** After the other replica's disk was replaced, all groups stayed `degraded`, although the gateways had
the blob.

**Cause.** Reads of blobs discarded their errors, and the search asked only storage nodes.

**Fix.** A failed read of a committed blob starts a check of the replicas. The search also asks the gateways, which
replace their own corrupt copies.

**Cost.** None.

**Test.** `test_blobs_that_both_replicas_lose_are_restored_from_a_gateway` in `test_verified_replicas.py`.
