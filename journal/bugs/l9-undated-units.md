# L9: `to_xarray()` failed for `seconds since start of day`

**Found by.** Independent tester (model), part `python`.

**Symptom.** It raised `ValueError` after the whole result had arrived.

**Cause.** xarray decodes all units with "since" as dates.

**Fix.** The client hides units without a date from the decoder, also in the xarray backend.

**Cost and limits.** `xarray.open_dataset` of an output file fails on such units, as it does on the source file.

**Test.** `test_inputs_beside_refusals.py::test_units_without_a_date_are_not_decoded`
