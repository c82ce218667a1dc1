# A20: gaps of sparse and of refined series were ignored

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** February passed `min_valid_fraction` 0.9 with 2 of 29 days, and so did a day with 1 of 24 hours
after ten years of daily steps.

**Cause.** A spacing needed eight single intervals whatever the bounds said, and a dataset had one spacing.

**Fix.** Bounds, consecutive days and exact multiples establish a spacing. `Cadence` divides a series where its spacing
changes. Where nothing tells whether the coarser steps are longer periods or the remainder of the finer series, the
filters that need to know refuse the box.

**Cost.** That refusal. A `resample` before the filter decides.

**Test.** `tests/test_step_periods.py`: `test_sparse_daily_series_has_absent_days`, `test_change_to_finer_steps`.
