# C17: four ordinary uses of the clients failed

**Found by.** Independent tester (model), part `clients`.

**Symptom.** OPeNDAP and the xarray engine could not open a dataset of over 256 variables. `to_netcdf` wrote different
bytes in each run. Source attributes such as `NAME` broke outputs. Dask chunks were not the segments after
`remove-steps`.

**Cause.** Both described all variables with one query. HDF5 allocated chunks in the order of arrival. NetCDF-4 reserves
those names. The client assumed equal segments.

**Fix.** Descriptions take 256 variables at a time. The writer allocates all chunks first. Reserved names get the prefix
`source_`, and `least_significant_digit` is omitted. The dataset's description has `segment_step_counts`.

**Cost and limits.** `to_netcdf` makes one more small write per chunk. The xarray engine needs gateways of this release.

**Test.** `test_indexed_reads.py`, `test_output_attributes.py::test_reserved_attribute`,
`test_python_netcdf_writer.py::test_bytes_do_not_depend_on_the_order_of_buffers`
