# VQ6: `difference` refused daily series that begin on alternate days

**Found by.** Independent tester (model), part `query and source fixes`.

**Symptom.** Two such series with different label times were "not on one grid". The fix of A3 caused it.

**Cause.** The section with a spacing of two days had no period.

**Fix.** Its period is a day if the series has a daily section.

**Cost and limits.** None.

**Test.** `test_inputs_beside_refusals.py::test_alternate_days_of_daily_series_match`
