# TR8: a node with too little space after a disk failure never collected garbage

**Found by.** An independent tester (model), part `retention`, as a lead from reading. It then repeated on real
processes.

**Symptom.** Its healthy disks stayed full after its groups had moved, and after a purge. In a cluster of two nodes it
stayed `failed`.

**Cause.** In that state, the replica maintainer only tried to give its groups away.

**Fix.** It also collects garbage. While no other node can take its groups, it keeps checking them, and recovers once
they fit.

**Cost and limits.** A node that has given its groups away rejoins only when a disk changes or it restarts. Nodes get
equal shares, so an earlier return would fill its disks and fail ingests.

**Test.** `tests/test_full_disks.py -k too_small`
