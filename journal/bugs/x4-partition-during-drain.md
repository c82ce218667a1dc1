# X4: readable segments were called unreadable during a drain

**Found by.** Independent tester (model), part `scale`.

**Symptom.** One gateway was cut off from half of the storage nodes while groups moved. Its clients failed with
`unreadable_segments` after 30 s.

**Cause.** A task went to a third node only if none of its listed holders was reachable. A moving group lists a holder
that lacks the file, so the gateway kept retrying the read itself.

**Fix.** Every second retry of a task runs on a third node, whatever the holders' state. This also covers input outside
the task's main segment.

**Cost and limits.** Such a retry reads its input over the network. Each affected task first fails twice.

**Test.** `test_queries_survive_partial_partition_during_drain` in `tests/test_lost_work.py`
