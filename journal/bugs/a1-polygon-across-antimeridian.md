# A1: a detailed polygon across the antimeridian selected its outside

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** A circle of 5,000 vertices around Fiji selected 2,128 cells instead of 32.

**Cause.** Every edge of 359.99 degrees or more was taken for a straight one across the map, also that from 179.999 to
-179.999.

**Fix.** Length alone no longer decides. A ring is straight without `long_edges` only if each long edge follows a pole
or joins two edges along the map's borders. Otherwise `long_edges` applies to all of them. A rectangle across the
antimeridian that is narrower than 0.01 degrees has the coordinates of a latitude band, and is still read as one.

**Cost.** Other rings with an edge of 360 degrees, such as a triangle on the whole equator, now need `long_edges:
straight`.

**Test.** `tests/test_grid_edges.py::test_short_edges_cross_antimeridian`.
