# E7: a variance depended on the position of an infinity

**Found by.** Independent tester (model), part `engine`.

**How it showed.** [1, inf, 1] gave infinity, and [inf, 1, 1] a missing value.

**Cause.** Only the first sample's deviation is multiplied by 0.

**Fix.** An infinite deviation always adds NaN.

**Cost.** None.

**Test.** `tests/test_arithmetic_limits.py::test_variance_with_infinity_is_missing_at_any_position`.
