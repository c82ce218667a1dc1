# A7: directions were averaged arithmetically

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** 350 and 10 degrees had the mean 180, and the anomalies 170 and -170.

**Cause.** The check omitted `anomaly`, and matched `_to_direction` only at the end of a standard name.

**Fix.** It covers both.

**Cost.** None.

**Test.** `tests/test_quantity_kinds.py::test_direction_is_not_averaged`.
