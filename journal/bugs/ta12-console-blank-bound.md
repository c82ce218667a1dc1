# TA12: a blank bound in the console selected other cells

**Found by.** Independent tester (model), part `chains`.

**Symptom.** West -100 selected all of a dataset from 200 to 330. South 80 selected the row at 75.

**Cause.** The blank was the last coordinate, in the dataset's convention and on whichever side of the typed bound.

**Fix.** A longitude is moved to within one turn of the typed bound, and other ranges are not reversed.

**Cost and limits.** None.

**Test.** `test_console.py -k blank_bound`
