# VK6: an unevenly subsampled axis keeps its former bounds

**Found by.** Independent tester (model), part `source fixes`.

**Symptom.** After a nearest selection from 1 to 2.5 degrees, the global area is 0.82e8 km2 instead of 5.10e8.

**Cause.** The fix of [TK3](tk3-bounds-of-other-resolution.md) needs evenly spaced cells.

**First attempt.** A selection of cells with correct bounds has the same metadata, so ignoring the bounds would give it
wrong areas, and a refusal would exclude it. Neither was implemented.

**Fix.** Replaced by the [source profile](../design/source-profile.md): bounds of which many do not adjoin are a question.

**Test.** `test_ingest_processed_sources.py -k "detached_cells"`
