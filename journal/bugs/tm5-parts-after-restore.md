# TM5: after a restore from a snapshot, all parts succeeded without a commit

**Found by.** Independent tester (model), part `operator`.

**Symptom.** `--part 1/2`, a restore from `catalog.snapshot` and `--part 2/2` all exited with 0, and no version existed.

**Cause.** A restore drops open ingests. A snapshot also lacks the states of the parts
([W12](w12-parts-without-commit.md)), so the last part took itself for the first.

**Fix.** The restore marks those states as lost for each dropped ingest. The next part that finishes is stored, fails, and
names the parts that have not finished since. Any commit to the dataset removes the mark too.

**Cost and limits.** That one part also fails if the operator is repeating all parts anyway.

**Test.** `faults/test_restore.py -k names_the_others`
