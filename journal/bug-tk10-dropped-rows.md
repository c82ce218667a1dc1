# TK10: rows that a source lacks counted as area

**Found by.** Independent tester (model), part `clients`.

**Symptom.** After `where(abs(lat) > 60, drop=True)`, the area was 5.10e8 km2 instead of 6.83e7.

**Cause.** Without bounds, the two rows beside the gap reached to its midpoint.

**Fix.** A distance of at least twice the equal spacings on both sides is a gap, and its neighbours keep that spacing.

**Cost and limits.** Affected datasets must be ingested again. A gap beside an isolated row cannot be distinguished from
an irregular grid, whose edges are midpoints.

**Test.** `test_ingest_processed_sources.py -k dropped_cells`
