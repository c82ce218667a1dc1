# VN2: `--valid-range V=unpacked` read some files as unsigned

**Found by.** Independent tester (model), part `collection and source fixes`.

**Symptom.** Values of 100 to 200 became 755 to 855 in one file of a series.

**Cause.** The values of each file decided whether a range of 0 to 50000 implied an unsigned type.

**Fix.** A floating-point range in unpacked units implies no type.

**Cost and limits.** Unsigned values with such a range need `--attribute V:_Unsigned=true`.

**Test.** `test_ingest_tool_outputs.py -k unpacked_range`
