# L10: the xarray backend rounded longitudes

**Found by.** The differential fuzzer of part `clients`, seed 75002.

**Symptom.** For a float32 grid across 360 degrees, lazy longitudes differed from those of a query by up to 1.5e-5, so
xarray dropped cells when it aligned the two.

**Cause.** A coordinate is float32 only if that is exact. The backend took the type from a query for the first cell.

**Fix.** It applies the rule to the whole axis.

**Cost and limits.** None.

**Test.** `test_python_state.py::test_lazy_longitudes_beyond_seam_equal_those_of_a_query`
