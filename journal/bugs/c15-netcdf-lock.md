# C15: `to_netcdf` crashed beside xarray

**Found by.** Independent tester (model), part `clients`.

**Symptom.** The interpreter crashed while another thread read a NetCDF file with xarray.

**Cause.** libnetcdf is not thread-safe, and the writer had its own lock.

**Fix.** It takes xarray's lock.

**Cost and limits.** `to_netcdf` imports xarray. Calls that xarray or the program make without that lock remain unsafe.

**Test.** `test_python_netcdf_writer.py::test_writing_waits_for_the_lock_of_xarray`
