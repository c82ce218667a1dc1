# US1: an append duplicated a step that an earlier release had stored

**Found by.** Independent tester (model), part `upgrade`, as a lead. Builds of ab8f75c and 2c3af03 reproduced it.

**Symptom.** After the upgrade, `--append --skip-existing` of the same file added 23:00:00 beside the stored 22:59:57.

**Cause.** Times now lose the rounding error of their digits ([I19](i19-small-misreadings.md)). With one stored step, or
steps a few minutes apart, that shift exceeds the tolerance within which two times denote one step.

**Fix.** A source step also matches a stored step by its unrounded time. A wider tolerance was rejected, because it would
skip a real step a few seconds after the only one.

**Cost and limits.** The stored step keeps its unrounded time. A step that an earlier release dated in the year of a
four-digit `start_time` is not matched, because its real date would then stay empty; ingest those with `--replace`.

**Test.** `test_earlier_release.py -k step`
