# A8: `rolling_mean` made a constant series vary

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** Four years of 271.35 K gave 40 heatwave days after a rolling mean, and a correlation instead of a
missing value.

**Cause.** The rounding of a sum of equal values depends on their number and grouping. `anomaly`, `reduce_time` and
`reduce_space` share the accumulator, and had the same error.

**Fix.** While all samples of a cell are equal, `MomentAccumulator` holds their value instead of their sum; the sign of
the count tells which. A running mean was rejected, because it would make means of integers inexact.

**Cost.** About ten more vector operations per update, and one more pass over each row in `reduce_space`. Not measured.
Partials keep their size.

**Test.** `tests/test_rounding.py::test_mean_of_equal_values_is_that_value`,
`test_equal_values_have_no_anomaly_and_no_variance`.
