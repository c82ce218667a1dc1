# SM4: three simulation seeds have violations (open)

**Found by.** The cluster simulation, at 7a078fc. None was tried on real processes.

| Seed | Faults | Symptom |
|---|---|---|
| 22862 | Stale disk, partition | A query had an unreadable segment during a single fault |
| 201421 | Emptied disk, full disk, partition | A replacement could not read a blob during a single fault |
| 16412 | Catalog fork and rollback, emptied disk, corrupt file, new node, partition, pause | A query lasted over 300 s |

**Cause.** Unknown. Each run ends at its violation, so it does not show whether the files were lost or only unreachable.

**Fix.** None was tried.

**Test.** Expected to fail: `test_cluster_simulation.py::test_seed_has_no_violation`.
