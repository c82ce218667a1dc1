# TH3: clients abandoned admitted queries that waited for combine memory

**Found by.** Independent tester (model), part `core`.

**Symptom.** Of 12 concurrent time means, 5 failed after two partitions of 3 s, each of one link, 35 s apart.

**Cause.** The fix of H7 restarted a client's 60 s only for a query that was queued or advancing. One that waits on the nodes
is neither, so each of two tries that ended with `unavailable` counted as 30 s of failure.

**Fix.** In both clients, a try restarts the 60 s if its query is queued or admitted after 10 s. That also covers waits for
work memory or a link, and a single long task, which a report of the wait for a combiner would not. A query that is still
being planned, or whose error lists `unreadable_segments`, fails as early as before.

**Cost and limits.** An admitted query that always fails with `unavailable` after 10 s or more ends after 60 tries instead of
2. Earlier clients keep the bug.

**Test.** `tests/test_waiting_queries.py`
