# U14: the catalog grew beyond the memory of idle nodes

**Found by.** Independent tester (model), part `suspects`.

**Symptom.** 100 access lists of 4,000 users took every idle node of 64 MiB to 80 MiB.

**Cause.** Every node caches the whole catalog, and no write was refused for its size.

**Fix.** A write that begins an ingest, or adds a tag, user, filter or longer access list, is refused if
`estimate_catalog_bytes` would then exceed half of the smallest node's memory. Deletions, commits, changes of
users and repair are never refused. Restores have a [margin](th1-restores-fill-catalog.md).

**Cost and limits.** Only the block cache yields memory to the catalog, 27 MiB on a default node. A larger catalog and
full pools together can still exceed the budget. A limit at that share was rejected: it would refuse the twelfth append
within a day to a dataset of 745,000 steps. Concurrent writes can pass the limit by one record each.

One run with a full catalog and 15 concurrent queries on nodes of 64 MiB peaked at 57 MiB, so no test shows that excess.

**Test.** `test_catalog_and_metadata_memory.py::test_full_catalog_refuses_only_growth`
