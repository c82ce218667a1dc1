# K22: planning built tables before it reserved them

**Found by.** A developer, from reading.

**Symptom.** On a gateway of 64 MiB, a fine `regrid` built a plan of several times the planning pool before it was refused.

**Cause.** A stage's headroom was the size of the plan so far, which says nothing about a target grid or a dataset's axes.

**Fix.** `regrid` reserves as its target axes grow, and is refused when they pass the limit. The headroom is at least twice
the metadata of each dataset, from the moment that it is resolved.

**Cost and limits.** Fewer queries of datasets with very long axes are planned at once. The headroom of the other filters
remains an estimate, limited to the pool.

**Test.** `tests/test_planning.py::test_regrid_is_refused_before_its_tables_exceed_the_pool`.
