# A11: 4-day composites had a duration of one day

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** The integral of 1 over 2021 was 92 if the dataset also had 2022.

**Cause.** The single shortest distance, from the last composite of a year to 1 January, set the period of all steps.

**Fix.** Durations are the intervals of the `StepLattice` ([A4](a4-dekads.md)), so the composites of a year add up
to its length.

**Cost.** None.

**Test.** `tests/test_step_periods.py`: `test_composites_that_restart_each_year_fill_it`.
