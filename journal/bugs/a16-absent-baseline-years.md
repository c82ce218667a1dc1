# A16: a baseline whose first 28 years were absent was accepted

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** A dataset of 1985 and 2019 to 2024 accepted the baseline 1991 to 2020. Annual data from 1992
accepted one from 1991-01-01.

**Cause.** The check looked only at the first and last step of the dataset, with a tolerance of 1.1 steps.

**Fix.** No step may be absent between a date and the outermost step of the dataset. The first year of a baseline, its
last and half of all must hold a step.

**Cost.** Those refusals. Shorter gaps in a baseline remain missing values.

**Test.** `tests/test_step_periods.py`: `test_baseline_with_absent_years_is_refused`,
`test_baseline_may_lack_some_steps_but_not_the_first_period`.
