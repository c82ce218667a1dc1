# C20: an index selected the western neighbour on a very fine grid

**Found by.** Independent tester (model), part `clients`.

**Symptom.** With float32 longitudes two ulp apart, the xarray engine and OPeNDAP returned the neighbouring column.

**Cause.** The tolerance of a bound covered two cell centres.

**Fix.** It is less than half the distance to either neighbour.

**Cost and limits.** None.

**Test.** `test_indexed_reads.py::test_columns_that_are_two_ulp_apart`
