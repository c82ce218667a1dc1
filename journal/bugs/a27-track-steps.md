# A27: `track` took the wrong step, or none

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** Days labelled 06:00 after their bounds gave the previous day at 03:00. In a box of one month, only
times within 12 hours of the label matched.

**Cause.** Only the two steps with adjacent labels were candidates, and the default tolerance came from the steps in
the box.

**Fix.** The steps with adjacent midpoints are candidates too. The default tolerance comes from the `Cadence` of the
dataset and counts from the midpoint, so a month does not reach into the one before its label. A first attempt also
counted `tolerance_hours` from there; random queries showed that this dropped documented matches.

**Cost.** In a daily series with long gaps, the default tolerance is half a day instead of half the median distance.

**Test.** `tests/test_step_periods.py`: `test_track_follows_bounds_that_precede_the_label`,
`test_track_matches_the_same_times_in_any_box`.
