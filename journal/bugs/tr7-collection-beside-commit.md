# TR7: a collection deleted a blob whose group had returned to its node

**Found by.** An independent tester (model), part `retention`, as a lead from reading. It then repeated on real
processes.

**Symptom.** A drain was cancelled while the node's collection waited for a paused peer. The node then deleted blobs of
its own groups. Its next check copied the committed ones again, but a commit could have counted such a blob, which would
have had one replica until the next audit.

**Cause.** A pass decided with the records from its start. Replica checks wait for the pass, but commit jobs run in
other threads.

**Fix.** Immediately before a deletion, and under a mutex, the collector confirms that the cached map has the same epoch
and that no new record names the blob. A commit job takes that mutex once between reading its records and counting
files.

**Cost and limits.** A commit waits for at most one deletion.

**Test.** `tests/test_moves_during_writes.py -k returned_meanwhile`
