# xarray read a missing `time_of_max` as 1970

**Symptom.** In a calendar such as `noleap`, xarray read the missing values of `time_of_max` and `time_of_min` from NetCDF and Zarr outputs as 1970-01-01.
If the first and the last cell were missing, as on land, it could not open the file, and `to_xarray()` failed too.

**Cause.** xarray drops the mask of `cftime.num2date`, and takes the type of a variable from its first and last values. No fill value avoids either.

**Fix.** Where xarray would use cftime, the units are `seconds SINCE 1970-01-01 00:00:00`. UDUNITS and cftime ignore the letter case, so the values remain CF
times; xarray looks for `since`, and leaves them as numbers. `to_xarray()` decodes the valid ones. An earlier epoch would still have given a valid date,
and units without an epoch would be no CF time. The cost is that a file gives numbers in xarray even if no value is missing.

**Test.** `tests/query/test_regression.py::test_xarray_reads_a_missing_time_of_another_calendar_from_files`.

**Found by.** The filter's tests showed the date, and an independent tester (model) the failure to open.
