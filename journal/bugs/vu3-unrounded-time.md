# VU3: a step that matched by its unrounded time was not read from its file

**Found by.** Independent tester (model), part `user and catalog fixes`. A regression of the match by unrounded times.

**Symptom.** With float32 seconds since 1970 and stored steps 20 s apart, `--append` reported "other values" for equal
ones. An `--update` with the adjacent step failed with "1 shards were lost before the commit". No data changed.

**Cause.** The scan matched the step by its unrounded time. The chunk traversal used the rounded time, which was nearer
to another stored step.

**Fix.** The traversal uses whichever of the two times is nearer to a step that the scan assigned to the file.

**Cost and limits.** None known.

**Test.** `test_unrounded_time.py`
