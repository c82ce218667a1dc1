# VM5: waiting downloads took all connections

**Found by.** Independent tester (model), part `memory and value fixes`.

**Symptom.** One user sent 330 downloads while their queries stalled. Other users got 503.

**Cause.** The fix of [S14](s14-download-files.md) let any number of requests wait for disk space, before admission.

**Fix.** At most 64 requests of a user wait. Further ones get 429 with `Retry-After`. OPeNDAP uses the same code.

**Cost and limits.** Five users together can still take the 320 connections of a gateway of 160 MiB.

**Test.** `tests/test_response_files.py -k waiting_downloads`
