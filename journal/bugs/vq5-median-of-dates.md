# VQ5: a median of dates lost its epoch

**Found by.** Independent tester (model), part `query and source fixes`.

**Symptom.** The median "date of the maximum SST anomaly" had the units `days`. The fix of C23 caused it.

**Cause.** A word of the name made it a difference.

**Fix.** Names do not apply to units with a reference time.

**Cost and limits.** None.

**Test.** `test_inputs_beside_refusals.py::test_median_of_dates_keeps_its_epoch`
