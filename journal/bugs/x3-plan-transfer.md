# X3 and S11: large queries saturated the storage link and failed

**Found by.** Independent tester (model), part `scale` (X3) and part `stress` (S11).

**Symptom.** 21 of 40 polygon queries failed on 100 nodes. One of 3.3 MB failed at 25 Mb/s after 548 MB.

**Cause.** Nodes fetched the query text and the dataset metadata with a timeout of 3 s, and then started again. A wait
of 2 s for memory on the gateway also counted as an unreachable node.

**Fix.** A fetch ends when the coordinator is silent, disconnects or has dropped the plan, and waits for memory. Text is
fetched in parts of 32 KiB. Concurrent responses share one copy of a serialized dataset.

**Failed attempts.** With only the timeout removed, whole texts filled the link's queue. Pings were late, the query
changed gateways, and the text crossed the link three or four times.

**Cost and limits.** One round trip per 32 KiB of text. The new protobuf fields are optional, and a node without them
sends or gets the whole text. Dataset metadata is still sent in one message.

**Test.** `test_slow_link.py::test_large_query_text_crosses_the_link_once_per_node`
