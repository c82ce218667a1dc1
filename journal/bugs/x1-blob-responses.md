# X1: each node got its own unreserved copy of a blob

**Found by.** Independent tester (model), part `scale`.

**Symptom.** The first query with a filter library of 3 MB on 100 storage nodes took its two holders to 801 MiB of 512.

**Cause.** Each request was answered with a new copy, which waited in the transport, and each task of a node sent a
request.

**Fix.** All responses with one blob share one block. Above 64 KiB it is reserved in the `read` pool. The tasks of a
node share one fetch. The search for a lost blob asks the gateways in turn, since each would send a copy.

**Cost and limits.** A blob above a third of the pool reserves only that third, so that small nodes can still send it.
Gateways have no `read` pool; they send a blob only if no storage node can.

**Test.** `test_catalog_and_metadata_memory.py::test_first_query_with_registered_filter_shares_the_library`
