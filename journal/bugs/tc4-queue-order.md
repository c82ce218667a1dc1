# TC4: queued queries started out of order

**Found by.** Independent tester (model), part `core`. Its test was lost; these cases were found by reading.

**Symptom.** Five queries of a user with `max_running_queries` 1, sent to two gateways in turn, started in the order
1, 3, 5, 2, 4. A queued client did not move to a gateway with a free slot.

**Cause.** There were three:

- The gateway at which a query ended always asked first for the freed quota.
- A gateway subtracted from its free slots the queries that wait only for their user's limit.
- A grant that arrived after one of the user's queries had ended started the next one, in a slot that was due to
  another user.

**Fix.** Quota requests list the waiting times of the queries that have a free slot, and the quota goes to resumed
ones, then the oldest. Users at their limit claim no free slots. A grant starts only as many queries as its request
had slots for.

**Cost and limits.** Node protocol 4. Quota that passes to another gateway is idle for up to 0.3 s. A query that moves
to another gateway counts as resumed there. Users compete for a slot only at the gateway where they wait.

**Test.** `tests/test_queue_order.py`; `StartsAUsersQueriesInOrderAcrossGateways` and
`LateGrantDoesNotTakeTheSlotOfAnotherUser` in `src/schedule/admission_test.cc`
