# TK3: a subsampled source had no neighbouring cells

**Found by.** Independent tester (model), part `clients`.

**Symptom.** `gradient` and bilinear `regrid` were missing everywhere, and areas were wrong.

**Cause.** Tools that subsample or interpolate keep the former cell widths, which ingest accepted.

**Fix.** Bounds are ignored with a warning if all cells are over 10% too narrow or too wide, by about the same factor.
Irregularly selected cells keep their bounds.

**Cost and limits.** Affected datasets must be ingested again. An axis of two cells keeps its bounds, since they may be
two stations.

**Test.** `test_ingest_processed_sources.py -k "another_resolution"`
