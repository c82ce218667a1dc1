# A2: `gradient` was 1e10 in a pole row with rounding noise

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** With a last latitude of 89.99999999998977, the global mean gradient was 1057 instead of 0.00156.

**Cause.** Only a colatitude of exactly 0 made the row missing.

**Fix.** The coordinate tolerance applies to the distance from the pole.

**Cost.** None.

**Test.** `tests/test_grid_edges.py::test_gradient_is_missing_at_pole_with_rounding_noise`.
