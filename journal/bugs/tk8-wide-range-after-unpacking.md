# TK8: a wide integer range from packing removed almost all cells

**Found by.** Independent tester (model), part `clients`.

**Symptom.** A sea ice fraction with the int64 range 1 to 27343 kept 22 of 105,163 cells.

**Cause.** One value inside a 32-bit or 64-bit range confirmed it.

**First fix.** A range that removes measurements, as [TK7](tk7-range-before-packing.md) defines them, must also contain
most values and be within ten times their magnitude. Refusing every such range was rejected, because humidities often
exceed an intended 0 to 100.

**Fix.** Replaced by the [source profile](../design/source-profile.md): a range from 0 is a question like any other.

**Test.** `test_ingest_processed_sources.py -k "wide_integer"`
