# TK8: a wide integer range from packing removed almost all cells

**Found by.** Independent tester (model), part `clients`.

**Symptom.** A sea ice fraction with the int64 range 1 to 27343 kept 22 of 105,163 cells.

**Cause.** One value inside a 32-bit or 64-bit range confirmed it.

**Fix.** A range that removes measurements, as [TK7](tk7-range-before-packing.md) defines them, must also contain
most values and be within ten times their magnitude. Refusing every such range was rejected, because humidities often
exceed an intended 0 to 100.

**Cost and limits.** A variable whose range is far wider than its values is read once more, unless `--valid-range` is
given. A stale range that starts at 0 still removes negative values, with a warning
([VK10](vk10-refusals-and-pentads.md)).

**Test.** `test_ingest_processed_sources.py -k "wide_integer"`
