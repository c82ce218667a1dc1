# A19: a change of label from 00:00 to 12:00 made a day absent

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** Rolling means of 91 complete days were missing on 6 days. A `stride` that kept two months made the
skipped ones absent.

**Cause.** The distance of 1.5 days was rounded to two intervals. The spacing after a `stride` came from the bounds of
the few steps in the box.

**Fix.** Where each day, month or year holds at most one step, the absent steps are the empty periods. The series after
a `stride` is the whole dataset at that stride.

**Cost.** None.

**Test.** `tests/test_step_periods.py`: `test_change_of_label_time_adds_no_absent_day`,
`test_steps_that_a_stride_skips_are_not_absent`.
