# VK9: a rounding error made all flags sentinels

**Found by.** Independent tester (model), part `source fixes`.

**Symptom.** A weighted mean of `quality_level` with the value 5.0000005 kept 2,185 of 55,712 cells.

**Cause.** The fix of [TK2](tk2-averaged-flags.md) compared values exactly with the extreme flags.

**Fix.** The comparison allows 0.01% of the largest flag.

**Cost and limits.** A larger overshoot, as from cubic interpolation, still makes the flags sentinels.

**Test.** `test_ingest_processed_sources.py -k "rounding_error"`
