# TO3: without etcd, queued queries of unreadable data did not end

**Found by.** Independent tester (model), part `overload`.

**Symptom.** With one slot, none of eight such queries had ended after 900 s.

**Cause.** A gateway without etcd reports unreadable segments as `unavailable`, so each client queued again. Ten seconds
in a queue restarted its 60 s, and the queries kept each other queued.

**Fix.** That error now lists `unreadable_segments`, and both clients do not count the queue time of a try that ends
with such a list.

**Cost and limits.** Each try still holds its slot for `unreadable_timeout_seconds`.

**Test.** `test_gateway_without_etcd_lists_segments_in_its_unavailable_error` and
`test_queue_time_before_unreadable_segments_is_no_progress` in `tests/test_unreadable_segments.py`
