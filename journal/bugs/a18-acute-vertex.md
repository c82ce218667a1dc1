# A18: a cell centre on an acute vertex was left out

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** A triangle selected 35 cells, and shapely 36.

**Cause.** The scan just south of a northern vertex meets its shallow edges further than the tolerance from it.

**Fix.** The cells at the vertices of an outer ring are added.

**Cost.** None.

**Test.** `tests/test_grid_edges.py::test_acute_vertex_is_inside`.
