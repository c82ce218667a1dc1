# TK4: xarray's NaT was refused or averaged

**Found by.** Independent tester (model), part `clients`.

**Symptom.** A NetCDF file was refused with remedies that did not help. From Zarr, the mean was -1.5e18.

**Cause.** xarray stores NaT as the smallest int64 without a `_FillValue`. Earlier releases read it as missing in NetCDF
only because it rounds to the default fill value.

**Fix.** That value is missing in an int64 duration or date without `_FillValue`. For other variables, the error also
names `--fill-value` with the value.

**Cost and limits.** Affected Zarr stores must be ingested again.

**Test.** `test_ingest_processed_sources.py -k "nat_is"`
