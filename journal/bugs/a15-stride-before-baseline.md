# A15: `stride` before a baseline returned other steps

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** Each twelfth month of a box that began in July gave Januaries. With overlapping bounds, the result
lay partly outside the box.

**Cause.** The stride started at the first step of the baseline. The crop to the box was aligned with the bounds of the
kept steps, as is right only after a `resample`.

**Fix.** The stride keeps the first step of the box, and counts from it in both directions. It leaves the crop
unchanged.

**Cost.** None.

**Test.** `tests/test_step_periods.py`: `test_stride_before_baseline_keeps_first_step_of_box`,
`test_overlapping_bounds_do_not_shift_box_with_baseline`.
