# TP1: with Dask, one version's bounds were served for another

**Found by.** Independent tester (model), part `python`.

**Symptom.** Two openings of a rolling window had the same `time_bnds` (C1 again).

**Cause.** Only data variables had their own Dask keys.

**Fix.** Every variable that is no dimension has.

**Cost and limits.** With `create_default_indexes=False`, the axes still share their keys.

**Test.** `test_indexed_reads.py::test_dask_keys_of_bounds_differ_between_openings`
