# LQ2: a retry on a smaller node failed an admitted query

**Found by.** Independent tester (model), part `query fixes`, from reading.

**Symptom.** While storage nodes were paused for a few seconds, a query failed with `resource_exhausted`.

**Cause.** Admission checks only the kind of node on which a task is placed, but a retry may use the other kind: a storage
node for `placement: compute`, or a gateway for a task that fits only on storage nodes. A node that was too small failed the job.

**Fix.** Such a node fails only the execution, so the task is retried. So does a node that is too small for a probe of the
readability check. Excluding the other kind from retries would undo [X4](x4-partition-during-drain.md) for a cluster with one gateway.

**Cost and limits.** If only nodes that are too small reach the input, the query fails after `unreadable_timeout_seconds`.

**Test.** `tests/test_retry_memory.py`
