# TA13: the console's map filled gaps

**Found by.** Independent tester (model), part `chains`.

**Symptom.** As in TP6, gaps had the colours of the cells beside them.

**Cause.** Each pixel got the nearest cell.

**Fix.** A pixel that is outside the bounds or the usual spacing of the cells stays transparent.

**Cost and limits.** None.

**Test.** `test_console.py::test_map_has_no_values_in_gap`
