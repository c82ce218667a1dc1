# TP7: untidy positions were matched at another time or place

**Found by.** Independent tester (model), part `python`.

**Symptom.** HHMM without leading zeros, blank dates and times, an `hr` column, a `Mean position` row and masked NumPy
positions were accepted.

**Cause.** Each row was read alone, and NumPy's conversion dropped the mask.

**Fix.** Each is an error, in files with its line.

**Cost and limits.** A final station whose name starts with a word such as `Mean` must be renamed.

**Test.** `test_track_times.py`
