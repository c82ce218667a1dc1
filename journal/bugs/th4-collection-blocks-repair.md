# TH4: garbage collection waited for a silent node, and blocked repair and readmission

**Found by.** An independent tester (model), part `core history`.

**Symptom.** A node was paused soon after groups had moved to it. With 680 blobs, half of the groups were still degraded
90 s after its exclusion. Likewise, a returned node was not readmitted while a peer dropped large packets.

**Cause.** Collection shares a thread with the replica check. It asked the new replicas for each moved blob, waited for
seconds each time, remembered no failure and ignored a new placement map. A request for moved shards waited for up to an
hour for a paused node, unless the map changed.

**Fix.** All confirmations use `request_confirmation`. It probes the node every 0.5 s while it waits. After a failed
probe, the pass sends that node nothing more. After a stop request or a change of the map or the disks, it sends no
confirmation request at all. Blobs get 10 s of confirmations per pass, like shards. Unconfirmed files stay.

**Cost and limits.** A silent node costs each pass up to 5.5 s, and its confirmations wait for the next pass. A node that
answers probes may still take up to an hour to verify a shard, unless the map or the disks change.

**Test.** `tests/faults/test_garbage_collection.py`, `tests/test_disk_space.py -k silent_node`
