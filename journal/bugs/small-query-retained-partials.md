# A small query repeated finished tasks after the loss of its gateway

**Symptom.** In a run under AddressSanitizer, `test_guarantees_hold_when_coordinator_fails[partition_inbound]` failed once:
the small query `single_segment_mean` read 34% of its input again, for a limit of 25%. Its values were right.

**Cause.** A small query combines its partials on its gateway and has no checkpoints, so only the partials that the workers retain survive that gateway.
4c54ab32 limited those to four per work slot, because the next checkpoint would cover the others. The test's four nodes of three slots thus kept 48 of 64.
The test usually injects its fault before the query has finished that many. If the test's thread is late, up to a quarter is lost, and hedges add to it.

**Evidence.** In repetitions with the release build, every resumed query that had passed 90% restored 45 to 49 partials, and read 19 to 29% again.
The first guess, a stall of a second node during the resumption, gave at most 6% in six runs.

**Fix.** The limit applies only to large queries. The checkpoint pool still bounds the memory, and larger subtrees evict these partials.

**Test.** `SchedulerTest.SmallQueryKeepsItsFinishedWorkAfterALateLossOfItsGateway` read 1.49 scans in 517 ms before, and reads 1.04 in 360 ms.

**Found by.** The fault tests; the cause by a model.
