# C22: OPeNDAP failed on an int32 variable with two fill values

**Found by.** Independent tester (model), part `clients`.

**Symptom.** Every missing cell gave `DAP2 has no int64`.

**Cause.** The result is widened to int64, and the check of large values exempted only INT64_MIN.

**Fix.** It exempts the variable's fill value (E2), which is served as NaN.

**Cost and limits.** None.

**Test.** `test_indexed_reads.py::test_missing_integers_need_no_attributes`
