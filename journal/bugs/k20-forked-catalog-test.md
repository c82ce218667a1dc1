# K20: `test_forked_catalog.py` failed now and then

**Found by.** `.ci/run`.

**Symptom.** The test timed out while it waited for failed collections.

**Cause.** Its small dataset could miss a node, and a node without files has no collection that can fail.

**Fix.** The dataset has smaller segments, and the test asserts that each collecting node has shards. Two reviewers
(models) found it stricter than before.

**Test.** `faults/test_forked_catalog.py`
