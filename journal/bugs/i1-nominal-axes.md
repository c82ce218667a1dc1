# I1: tripolar grids loaded as regular ones

- **Found by:** independent tester (model), part `sources`.
- **Symptom:** CMIP6 ocean cells were up to 26 degrees from their position.
- **Cause:** Two-dimensional coordinates were examined only without one-dimensional axes, and `grid_mapping`
  only in its simple form.
- **Fix:** `cf/rectilinear_grid.cc` compares every cell of such coordinates with the axes. Projection
  coordinates and the extended `grid_mapping` are recognized.
- **Cost:** The coordinates are read whenever the file is opened. A file that omits them cannot be recognized.
- **Test:** `tests/test_ingest_coordinates.py -k "curvilinear or rotated"`
