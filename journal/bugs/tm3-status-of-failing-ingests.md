# TM3: the status listed no problem while every ingest failed

**Found by.** Independent tester (model), part `operator tools`.

**Symptom.** `cluster status` exited with 0 when one of three storage nodes was drained and another down, and when the
catalog was full.

**Cause.** It checked only unreadable groups and witnesses.

**Fix.** It runs the two checks that refuse those ingests, `exclude_nodes` and `CatalogCapacity`, and lists their errors.

**Cost and limits.** One failure among two storage nodes now gives status 1. An ingest whose record exceeds 1 KiB is
refused before the status reports a full catalog.

**Test.** `test_status_of_writes.py -k status_reports`
