# C21: a valid 65535 read as missing from a NetCDF output

**Found by.** Independent tester (model), part `clients`.

**Symptom.** netCDF4 masked a valid uint16 65535 of a Zarr source without a fill value.

**Cause.** Without `_FillValue`, readers apply the type's default fill value.

**Fix.** A 16-bit or 32-bit variable without any missing value has the next wider signed type in results.

**Cost and limits.** Such results are twice as large. An int64 has no wider type.

**Test.** `test_output_attributes.py::test_valid_integer_equal_to_the_default_fill_value`
