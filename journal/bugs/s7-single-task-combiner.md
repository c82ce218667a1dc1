# S7: an admitted query failed for combine memory

**Found by.** Independent tester (model), part `stress`.

**Symptom.** `correlation` and two `regrid` ended with `resource_exhausted` on nodes of 256 MiB, although `explain`
said that the query fits.

**Cause.** A single task gets a combiner to run the later filters on a compute node. Admission counted combine memory
only for several tasks.

**Fix.** That combiner only saves link bytes, so the coordinator omits it unless it fits in every node's pool. If
`placement` demands it, admission counts it.

**Cost and limits.** Without the combiner, the larger result may cross the link instead of the partial.

**Test.** `test_single_task_runs_without_a_combiner_that_does_not_fit` in `tests/test_combine_pool.py`
