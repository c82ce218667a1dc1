# O6: a corrupt etcd member sent wrong missed events

**Found by.** The developer of the fix of [O6](o6-corrupt-member.md), from etcd's source.

**Symptom.** A gateway served a changed user record. The test injects that event through a proxy.

**Cause.** A member reads the events that a watch has missed from its database, which has no checksums. Only reads were
compared.

**Fix.** Events from before the watch's creation, and batches of several revisions, are confirmed with a read at their
revision, which a second member confirms (`catalog/catalog_watch.cc`). Otherwise the node reloads the catalog.

**Cost and limits.** One more read per watch, and one per such batch. A single later transaction is not confirmed, which
would take two requests per node and write. It normally comes from the log, but from the database in a watch's first
100 ms, or as the last of a backlog.

**Test.** `faults/test_etcd_corruption.py -k missed_event`
