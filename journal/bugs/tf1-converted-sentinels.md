# TF1, TF2: sentinels of an unpacked or repacked file became data

**Found by.** Independent tester (model), part `connectors`.

**Symptom.** The land and coast flags of an ice fraction counted as measurements.

**Cause.** Tools that unpack or repack a variable change its sentinels, but not `flag_values`.

**Fix.** CF gives `flag_values` the type of their variable. If a narrower integer type shows a conversion, ingest
refuses and names `--valid-range V=MIN:MAX`. Floating-point variables pass if a flag occurs in them, or they have a
floating-point valid range.

**Cost and limits.** The original packing is lost, so the sentinels cannot be computed. Zarr attributes have no type, so
a repacked Zarr array is not detected.

**Test.** `test_ingest_converted_sources.py::test_converted_sentinels_are_refused`
