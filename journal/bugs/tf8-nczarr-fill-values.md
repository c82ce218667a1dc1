# TF8: fill values of Zarr stores from libnetcdf became data

**Found by.** Independent tester (model), part `connectors`.

**Symptom.** Missing cells loaded as 1.27e30 or -32767.

**Cause.** libnetcdf writes Zarr metadata with six significant digits, and version 4.9.0 does not state its default fill
value.

**Fix.** For a fill value beyond 10^6 with six digits, ingest also takes the first stored value that rounds to it. An
array of 4.9.0 without a fill value has NetCDF's default.

**Cost and limits.** Such a variable is read once more, up to its first missing cell. A `scale_factor` that libnetcdf
has rounded cannot be recovered.

**Test.** `test_ingest_converted_sources.py::test_fill_values_of_libnetcdf_stores`
