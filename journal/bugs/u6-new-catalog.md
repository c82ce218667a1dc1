# U6, U16: catalogs without witnesses were served

**Found by.** Independent tester (model), part `suspects`.

**Symptom.** With an emptied etcd, one empty storage node and one empty gateway listed no datasets (U6). After a
rollback, a gateway served a deleted dataset if the copy was from 0.1.0, or if the witnesses of the deletion were empty
and only a stopped gateway had it (U16).

**Cause.** etcd alone confirmed a catalog that named no witnesses. A poll tolerated one missing node whatever the others
had lost.

**Fix.** A catalog without witnesses is first published, which names and consults them. That needs two registered
storage nodes. A witness that starts without a saved catalog says so until it has recovered. If such witnesses and
missing ones form a majority, a poll needs every witness and gateway.

**Cost and limits.** A new cluster answers `unavailable` until its second storage node has joined. After most witnesses
have lost their disks, a node that is down must be started or removed.

No fix is possible for what remains of U6. If etcd, two storage nodes and a gateway are empty and no other node runs,
each running process has the files and messages of a new cluster whose other nodes have failed, which must work. The
first other node that starts ends that catalog.

[U16](u16-unnoticed-rollback.md) has a similar remainder.

**Test.** `faults/test_etcd_founding.py -k "new_catalog or witnesses"`; the case of two empty storage nodes is an
expected failure.
