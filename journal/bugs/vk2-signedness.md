# VK2: `--valid-range` made unsigned values signed

**Found by.** Independent tester (model), part `source fixes`.

**Symptom.** With `v=ignore`, 400 and 500 became -255.36 and -155.36.

**Cause.** The fix of [TK7](tk7-range-before-packing.md) let the mode of the range decide the type, and otherwise
tested the range on the signed values.

**Fix.** A range such as 0 to 50000 implies unsigned shorts in every mode again. If it is floating-point and over 16
distinct unsigned values would exceed it, the file is refused, unless `v=stored`, `v=unpacked` or `_Unsigned` decides.

**Cost and limits.** Such variables are read once more. Signed values with a stale range are read as unsigned if at most
16 distinct ones contradict that; `--attribute V:_Unsigned=false` avoids it.

**Test.** `test_ingest_processed_sources.py -k "unsigned"`
