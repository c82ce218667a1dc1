# W15: a paused node delayed a continued ingest by 5 s per segment time

- **Found by:** independent tester (model), part `writes`.
- **Symptom:** A continued ingest took 37 s instead of 5 s.
- **Cause:** Each listing of uploaded segments waited for every node.
- **Fix:** The response names the nodes that did not answer, and the client's later requests skip them.
- **Cost:** Segments that only such a node has are uploaded again.
- **Test:** `tests/test_ingest_attempts.py -k paused_node`
