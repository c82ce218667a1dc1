# U14: the catalog grew beyond the memory of idle nodes

**Found by.** Independent tester (model), part `suspects`.

**Symptom.** 100 access lists of 4,000 users took every idle node of 64 MiB to 80 MiB.

**Cause.** Every node caches the whole catalog, and no write was refused for its size.

**Fix.** A write that begins an ingest, or adds a tag, user, filter or longer access list, is refused if
`estimate_catalog_bytes` would then exceed half of the smallest node's memory. Deletions, commits, changes of
users and repair are never refused. Restores have a [margin](th1-restores-fill-catalog.md).

**Cost and limits.** That limit was ten times the memory that was set aside. Since [catalog-memory.md](../design/catalog-memory.md),
the two are equal. Concurrent writes can pass the limit by one record each.

**Test.** `test_catalog_and_metadata_memory.py::test_full_catalog_refuses_only_growth`
