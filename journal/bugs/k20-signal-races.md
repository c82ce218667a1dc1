# K20: two tests raced with their own faults

**Found by.** A run of `.ci/run` on a busy machine.

**Symptom.** Killing a removed etcd member raised `ProcessLookupError`. A cancellation succeeded beside a paused gateway.

**Cause.** A removed member exits by itself. The second cause is inferred: that response needs an answer of the gateway,
whose threads run until one of them has taken `SIGSTOP`.

**Fix.** The first test accepts the exit. `pause_node` waits until the process has stopped. No assertion changed.

**Test.** `test_cluster_problems.py -k has_moved`, `test_cancellations.py -k silent_gateway`
