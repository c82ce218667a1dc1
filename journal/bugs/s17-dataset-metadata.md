# S17: an admitted query failed while others held dataset metadata

**Found by.** Independent tester (model), part `stress`.

**Symptom.** Beside long queries on three datasets with 9 MB of metadata each, a query on a fourth failed after 31 s with
"node is unreachable".

**Cause.** A worker without room for a dataset in its plan pool ended the session, which looks like a lost node.

**Fix.** Such a dataset is treated like a [plan without room](../design/plan-memory.md): it is fetched in planning memory, counts as
work memory while tasks use it, and is dropped in between. Waiting for the plan pool instead could deadlock jobs that hold
datasets on different nodes, and would let a slow client delay other users.

**Cost and limits.** While the pool is full, a worker may fetch the dataset again for a task. Admission adds the metadata
to a task's memory, less 1/32 of that memory, which stays unreserved. Adding all of it refused a global regrid on nodes of
64 MiB (`test_query_shapes.py`).

**Test.** `tests/test_fairness.py::test_admitted_query_gets_metadata_memory`.
