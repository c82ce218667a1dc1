# A10: two monthly datasets could not be compared for one month

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** Labels on the 1st and the 15th were "not on one grid" in the box `2020-03`.

**Cause.** The period was inferred from the steps in the box, and a single step stood for a day.

**Fix.** It comes from the `Cadence` of each dataset ([A3](a3-months-paired.md)).

**Cost.** Planning reads both time axes whole. One month no longer matches one day of a daily dataset.

**Test.** `tests/test_step_periods.py`: `test_single_month_matches_only_a_month`.
