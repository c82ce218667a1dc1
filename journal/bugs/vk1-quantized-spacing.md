# VK1: quantized spacings became gaps

**Found by.** Independent tester (model), part `source fixes`.

**Symptom.** After a nearest selection from 1 to 1.25 degrees, the global area was 3.26e8 km2 instead of 5.10e8.

**Cause.** The fix of [TK10](tk10-dropped-rows.md) read the spacings 1, 1, 2, 1 as an absent cell.

**Fix.** That fix is reverted, and ingest warns instead.

**Cost and limits.** TK10 is open again.

**Test.** `test_ingest_processed_sources.py -k "dropped_cells or gap_without"`
