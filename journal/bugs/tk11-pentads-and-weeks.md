# TK11: a complete year of pentads or of 52 weeks counted as incomplete

**Found by.** Independent tester (model), part `clients`.

**Symptom.** With `min_valid_fraction: 1`, the last year of a series on the days 1, 6, ..., 26 was missing.

**Cause.** `StepLattice` knew neither series, so it expected another step on 31 December.

**Fix.** A month may have six parts, if the steps fit them exactly. A year's last whole part includes a short remainder
if the series crosses a year's end and has no step in such a remainder.

**Cost and limits.** The duration weights of these series change (kernel version 8).

**Test.** `test_ingest_processed_sources.py -k composites`
