# H11: a query waited behind its own abandoned copy

**Found by.** Independent tester (model), part `histories`.

**Symptom.** A gateway was cut off from a user at `max_running_queries`. After 85 s, the query was still queued at the
other gateway.

**Cause.** Only a running coordinator superseded the earlier one. Progress frames fit in the socket buffer, so
`client_stall_timeout_seconds` never started.

**Fix.** A gateway tells the others to end their connections of a large job that has a cursor or cannot start at once.
The stall timeout is also the socket's `TCP_USER_TIMEOUT`, which frees the slot of a client that never returns.

**Cost and limits.** Node protocol 4, and one message per gateway for each such request. A client that reads nothing
for the stall timeout is now also disconnected if the rest of its response fits in the gateway's socket buffer.

**Test.** `test_unreachable_gateway_frees_user_limit` and `test_unreachable_client_loses_its_slot` in
`tests/test_lost_work.py`
