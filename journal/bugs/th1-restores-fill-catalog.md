# TH1: `dataset restore` grew the catalog without limit

**Found by.** Independent tester (model), part `core`.

**Symptom.** After 245 restores, the catalog had 2.85 times its limit, and idle nodes of 64 MiB used 84 MiB.

**Cause.** Each restore retires a version. [U14](u14-catalog-size.md) exempted restores, so that a deletion can be undone.

**Fix.** They may exceed the limit by a sixteenth, and are then refused like other writes.

**Cost and limits.** Beyond that margin, undoing a deletion needs more `memory` or a purge of another dataset.

**Test.** `test_catalog_and_metadata_memory.py -k margin`
