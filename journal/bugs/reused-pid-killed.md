# The test harness killed the nodes of other tests

**Symptom.** In one CI run of e8f04e21, a storage node exited in each of two unrelated tests, in two workers and within 25 s:
`test_a_disk_whose_syncs_stall_is_bypassed` and `test_guarantees_hold_when_reader_fails[restart_with_stale_disk]`. The kernel logged nothing, and the
nodes' logs were deleted. Earlier, two storage nodes of one fixture had refused connections for good.

**Cause.** `start_small_cluster` ends by sending SIGKILL to each node for which `has_exited(pid)` is false. That function looked only at the number.
`pid_max` is 32,768, a busy machine of 32 cores allocates 1,000 to 3,000 ids per second, and `/proc/ID` and `kill(2)` also accept the id of a thread.
A storage node has about 60 threads, so with 10,000 threads on the machine a stale pid names a live process about one time in three.

The teardown was old. The trigger was new: `test_gdal_fails_if_no_replica_is_left` kills **two** storage nodes, waits 30 s for `unreadable_timeout`, which is
about one wrap of the pids, and then signals both pids. Its file runs shortly before the two victims' tests. The product was not involved: `nearcut cluster down` compares start times.

**Reproduction.** That test ran in a pid namespace. During its wait, `ns_last_pid` was set back to stand for the wrap, and a second cluster started, in which one storage node's threads
got both stale ids. That node died at the end of the test, without a line in its log. With the fix and the same collision, it survived.
The CI run left no record of the signals, so this cause is inferred for it, from the count of victims, their time and their silence.

**Fix.** `Cluster.get_nodes()` returns each pid with the start time from `node.pid`. `has_exited`, `kill_node` and `pause_node` treat a process with another start time as absent.
This also keeps `get_peak_memory` from charging a killed node with the memory of a stranger. Test: `test_harness_does_not_signal_a_recycled_pid`.

**Diagnostics.** A node logs a fatal signal with a stack trace. The message of a failed test ends with the last log lines of each node that has exited without `kill_node`.
A log that ends with neither `fatal` nor `is stopping` means SIGKILL.

**Wrong guesses.**

| Guess | What excluded it |
|---|---|
| A race in the repair pacer or the transport | No exit in 260 runs of the first test, 16 of the second, and 200 clusters with 6,000 queries under pauses of up to 6 s; no sanitizer report |
| The pids were exhausted, and a node could not start a thread | With `pthread_create` failing in every third second, no node exited in two runs of the second test |
| `std::random_device` threw under contention | RDSEED failed in 22% of the calls but at most 19 times in a row; libstdc++ tries 100 times and then uses RDRAND, which never failed |
| No code signals a stale pid | This was concluded from the callers of `os.kill`, on the assumption that a stale pid raises `ProcessLookupError`. The guard `has_exited` hid that error. |

**Found by.** CI; the cause by a model.
