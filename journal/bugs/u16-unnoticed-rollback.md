# U16: a rollback of etcd and its witnesses is not noticed (partly open)

**Found by.** Independent tester (model), part `suspects`.

**Symptom.** After a rollback of etcd, a gateway served a deleted dataset.

**Cause and fix.** Emptied witnesses, and catalogs without any, confirmed the old state. That was fixed with
[U6](u6-new-catalog.md).

**Open.** The write is still missed if etcd and the running nodes all have old copies of their disks, and the only node
with the write is down. An emptied witness that restarts again before it has recovered counts as such a copy.

No fix is possible for the old copies. Compare two histories that begin with a power loss. In one, all nodes but X start
again. In the other, all start, a write is acknowledged, every disk but X's returns to its state at the power loss, and
all nodes but X start. Each running process has the same files and messages in both. The first has one failed node, so
it must serve, and then the second does too.

**Test.** `faults/test_etcd_founding.py -k witnesses`. The case of old disks is an expected failure.
