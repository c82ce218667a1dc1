# L8: cell bounds were taken for a curvilinear coordinate

**Found by.** Independent tester (model), part `query and source fixes`.

**Symptom.** A file was refused if `lat` had no units and labelled the edges of its bounds. The fix of I1 caused it.

**Cause.** Beside an axis without units, each two-dimensional latitude was compared with it.

**Fix.** An array is not compared if it has a dimension of size 2 that the field lacks.

**Cost and limits.** None.

**Test.** `test_ingest_coordinates.py::test_bounds_of_an_axis_without_units_are_not_curvilinear`
