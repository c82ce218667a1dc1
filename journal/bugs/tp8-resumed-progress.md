# TP8: resumed segments counted twice, so clients abandoned an advancing reduction

**Found by.** Independent tester (model), part `python`.

**Symptom.** After a reconnection with half of the segments delivered, `completed_fraction` stayed at 1, and two more
faults ended the query (H7 again).

**Cause.** The gateway added the cursor's segments to a fraction that the coordinator had already counted them in.

**Fix.** The coordinator leaves the segments that it skips out of the scanned bytes.

**Cost and limits.** None.

**Test.** `test_resumed_progress.py`
