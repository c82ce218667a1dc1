# SW4: an append still dropped or replaced other observations nearby

**Found by.** An independent tester (model), in a second check of [SW1](sw1-simultaneous-granules.md) and [SW2](sw2-grid-as-swath.md).

**Symptom.** These pairs were taken for one granule, so that `--skip-existing` dropped the second and `--update` discarded the first: two buoys of one fleet in one cell of half a degree,
two polar passes that state only a date, and two unnamed satellites in tandem. A curvilinear product with `sst_dtime` became a swath if its `processing_level` was `Level 3` or `4`.

**Cause.** Simultaneous cells counted as proof of identity. Only levels that begin with `L3` or `L4` counted as gridded.

**Fix.** Proof is a common first or last scan line, or cells that coincide within seconds, of which a track needs a full sample. Without it, ingest asks for `--coincident-pixels`. The first digit of the level decides.

**Tests.** `test_granule_that_may_be_another_observation_is_questioned` and `test_gridded_product_with_time_offsets_is_no_swath` in `tests/swath/`

**Checked without a find.** Match-ups equalled pyproj's nearest pixels on the four real swaths, and on generated orbits at the poles, the antimeridian and midnight, with boxes, masks, radii of
1 to 15,000 km, repeated positions, no match at all, and after an update. 20,000 positions equalled a k-d tree. On polar, rotated and tripolar grids, components along the grid lost their standard name
in both methods of `regrid`, also beside `reduce_time`, and eastward ones kept it. No vector is rotated.
