# VK7: 28 February moved to 29 February

**Found by.** Independent tester (model), part `source fixes`.

**Symptom.** After a conversion from `noleap`, that step lasted two days, and a box that ended on 28 February omitted
it.

**Cause.** Its upper bound kept the date 1 March.

**Fix.** A step of at most one day does not grow in a conversion.

**Cost and limits.** Longer steps include the leap day.

**Test.** `test_ingest_processed_sources.py -k "28_february"`
