# L7: a fraction was refused if no cell had a flag

**Found by.** Independent tester (model), part `query and source fixes`.

**Symptom.** A floating-point fraction with byte `flag_values` was refused as unpacked. The fix of TF1 caused it.

**Cause.** Only a flagged cell or a valid range showed that no sentinel had been scaled.

**Fix.** A fraction or percentage also passes if all its values lie within 0 to 100%, since scaled sentinels lie outside
the range of the measurements.

**Cost and limits.** The array is read once more. Other quantities have no known range, and still need `--valid-range`.

**Test.** `test_ingest_converted_sources.py::test_fraction_without_flagged_cell_is_loaded`
