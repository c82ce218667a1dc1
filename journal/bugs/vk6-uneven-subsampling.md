# VK6: an unevenly subsampled axis keeps its former bounds

**Found by.** Independent tester (model), part `source fixes`.

**Symptom.** After a nearest selection from 1 to 2.5 degrees, the global area is 0.82e8 km2 instead of 5.10e8.

**Cause.** The fix of [TK3](tk3-bounds-of-other-resolution.md) needs evenly spaced cells.

**Fix.** Open. A selection of cells with correct bounds has the same metadata, so ignoring the bounds would give it
wrong areas, and a refusal would exclude it. Neither was implemented.

**Cost and limits.** Ingest warns if most cells do not adjoin, and names `--attribute lat:bounds=`.

**Test.** `test_ingest_processed_sources.py -k "unevenly"`
