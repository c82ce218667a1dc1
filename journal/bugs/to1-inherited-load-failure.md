# TO1: a write inherited the failure of an earlier load

**Found by.** Independent tester (model), part `overload`.

**Symptom.** On 100 storage nodes, 2% of writes failed with "the metadata of dataset ... is unreadable", without a fault.

**Cause.** An attempt's record is committed before its blobs are sent. An audit that loaded the attempt in between
searched the cluster for seconds. The commit job joined that load and got its error, although the blobs existed by then.

**Fix.** `SingleFlight` returns an error only from a call that began after the caller arrived. It also serves blob
responses and filter libraries.

**Cost and limits.** Such a commit still waits for the audit's search. A caller may wait for two failing loads.

**Test.** `test_ingest_beside_audit.py`
