# TH4: the collection of moved blobs blocked the repair of a silent node

**Found by.** Independent tester (model), part `core`.

**Symptom.** A node was added and then paused. With 680 blobs, half of the groups were degraded 90 s after its exclusion.

**Cause.** Each moved blob cost a timeout at that node, on the thread that also repairs.

**Fix.** A pass asks a node for no further blob after its first `unavailable`. Those blobs stay until a later pass.

**Cost and limits.** One timeout per silent node and pass remains.

**Test.** `test_disk_space.py -k silent_node`
