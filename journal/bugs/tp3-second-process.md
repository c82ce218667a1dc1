# TP3: a refused second query blocked `resume`

**Found by.** Independent tester (model), part `python`.

**Symptom.** After the same command was started twice, `resume` refused the first one's work.

**Cause.** C2's marker is written before the lock is taken.

**Fix.** A query that equals the stored one removes its marker.

**Cost and limits.** None.

**Test.** `test_outdated_outputs.py::test_refused_equal_query_does_not_outdate_the_output`
