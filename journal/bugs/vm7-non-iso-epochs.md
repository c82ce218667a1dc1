# VM7: `to_xarray` did not decode valid dates

**Found by.** Independent tester (model), part `value and memory fixes`.

**Symptom.** A variable in "seconds since 1981/01/01" or "since 1 Jan 1981" stayed float64, unlike in the NetCDF output.

**Cause.** The pattern that exempts units without a date from decoding recognized only ISO dates.

**Fix.** Other units with four consecutive digits are decoded if xarray can decode them.

**Cost and limits.** None.

**Test.** `test_inputs_beside_refusals.py::test_units_with_a_non_iso_date_are_decoded`
