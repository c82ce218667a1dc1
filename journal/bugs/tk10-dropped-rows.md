# TK10: rows that a source lacks counted as area

**Found by.** Independent tester (model), part `clients`.

**Symptom.** After `where(abs(lat) > 60, drop=True)`, the area was 5.10e8 km2 instead of 6.83e7.

**Cause.** Without bounds, the two rows beside the gap reached to its midpoint.

**First attempt.** An attempt treated a distance of twice the adjacent spacings as a gap. Rounded coordinates have such
distances too ([VK1](vk1-quantized-spacing.md)), so it was reverted. Without bounds, the file does not state whether
cells are absent, and a refusal would exclude ordinary irregular grids.

**Fix.** Replaced by the [source profile](../design/source-profile.md): a gap in an axis without bounds is a question, unless the gaps recur like those of rounded coordinates.

**Test.** `test_ingest_processed_sources.py -k "gap_without_bounds or irregular_cells"`
