# Tests that failed now and then

Each was repeated on a 32-core machine at a load average of 50 to 80.

| Test | Failures | Cause | Fix |
|---|---|---|---|
| `test_repeating_an_ingest_does_not_prevent_moves` | 2 of 16 | The set-up. The dataset's random UUID decides which groups get its 90 runs, so a node got 216 to 240 shards, and 239 reach into the disk's reserve. | The disks are larger while the set-up ingests, and have their former size afterwards. The data, the tested steps and their timeouts are unchanged. |
| `test_query_survives_killed_filter_processes` | 1 of 60 | The test. Listing child processes scans all of `/proc`, and the query ended before one was seen to run: `killed_count` was 0. | The test repeats the query, checking each result, until it has killed a process. |
| `test_explanation_uses_measured_link_rates` | 6 of 6 on a cluster whose client link was slow earlier; 0 of 2 otherwise | The product. One congested sample of 100 ms set a user's client link rate for ever, and `explain` named that link as the bottleneck. | A transfer at twice the measured rate removes it. The test has its own user, so that earlier tests leave no rate. |

The third failure was not reproduced in the order of CI. That a stall of an earlier test's connection left the rate there
is an inference. Demanding three consecutive samples was rejected: a result of 1.3 MB at 5 MB/s gives only two.

## Two more, at a load average of 100

Each failed once in a run of the whole suite, and neither was reproduced, so **both causes are inferred.**

| Test | Failure | Repetitions | Probable cause | Change |
|---|---|---|---|---|
| `test_d12_new_witnesses_...` | The set-up's poll of `/v1/replication` got an error | 0 of 30 | The route answers `unavailable` if etcd takes over 1 s, as in 0.2.0. | The poll continues after status 503, within the same timeout. |
| `test_list_covers_all_partitions` | The list lacked one of 16 segments, after 3 s | 0 of 64 | The test deleted the shards while its abandoned first query could still run. A read between the deletions of two replicas repairs the first. | The first query is read to its end. |

The first guess for the second test, a deleted file that a node still had open, was wrong: the cache of open shards compares inodes.
An independent reviewer (a model) found no way for the product to omit a segment from a complete list, but did not exclude one.

## A mutant that the checker missed

`test_checker_detects_injected_bug[omit_second_replica]` found no violation in one of six runs of the suite, while the host took half of the
machine's CPU time. Every shard had two holders when the test listed them, although the mutant deletes the second. The guess was that a concurrent
query had requested their repair. A delay of 2 s before the listing did not reproduce it in three runs, and neither did nine runs with randomly stopped nodes,
so **the cause is unconfirmed.** The mutant now ignores every request for a repair, not only the audit's. The test's assertion is unchanged.

## Twelve fault tests at once: a reference that had reconnected

In one run of CI, every test of `test_reader.py` reported 0.59 or 0.66 of a scan as read again. They share one fault-free reference run, whose
`read_bytes` were too low. The first guess, that the coordinator had not waited for late reports, was not confirmed. With random nodes stopped for
20 to 600 ms, 11 of 700 runs of that query reported 14 to 75% of its bytes, and each of them had changed its gateway: the second gateway
adopts work that was reported to the first. The manual defines the statistic as what was reported back.

The reference is now a run without a reconnection, hedge or retry, whose bytes equal those of the previous such run. That is stricter than before,
because hedges used to raise the reference by up to 7%. The limit, the workload and the faults are unchanged.

## A search with stopped nodes

The suite of commit c78206f ran once while each node was stopped for 60 to 200 ms about every three seconds, at a load average of up to 250. Four of 2,562 tests failed.
Two of `test_busy_gateway.py` assumed an order of events. `test_concurrent_corrections_stay_within_memory` got an early 503, which was not examined. The fourth was caused
by the method: `cluster up` does not wait for a stopped process.

## New tests of jobs and repair

An independent reviewer (a model) paused random nodes for 1 to 3 s under the new tests.

| Test | Cause | Change |
|---|---|---|
| `test_backup_has_finished_and_unfinished_jobs`; 3 of 109 runs without pauses | A job that ran between the restore and its gateway's restart left a shard of an abandoned attempt on one node. The three datasets had both replicas. | It compares the shards of each dataset, and waits until garbage collection has removed all others. |
| `test_files_of_a_failed_disk_go_to_all_other_disks` | Groups moved during the ingest, and nobody repairs a moved file | It waits until those are collected. |
| The step `queued` of the jobs' fault tests | Probably the query that held the slot had failed | The set-up tries up to three times, but only after it has read that query's failure. |
| `test_a_purge_frees_disks_that_a_repair_has_filled` | One step of the set-up took 28% of a disk | Steps of 7% |
| `test_openapi.py`, and two tests of `clients/test_detached_jobs.py` | A list lacks the finished detached jobs if etcd needs over 2 s | They wait for `has_history`, and assert once. |
| `test_job_waits_for_unreadable_segments_...` | The first reason for waiting may name only one of the two killed nodes | It waits for a reason that names both. |

A second reviewer (a model) found the first versions of three of these changes weaker than the tests that they replaced: the set-up tried again
whatever the reason, leaked shards went unnoticed, and a job that one complete list omitted could appear in the next. The table has their corrections.

## Stalled clients that were not stalled

`test_large_plan_is_queued` failed once, because its response ended within 15 frames. Its 14 stalled queries were small, and a gateway now moves
such results to its spool and ends their jobs. In 18 probes without a fault, five or six of them had completed after 3 s, so the test raced with the emptying of the plan pool.
The failure itself was not reproduced. With 96 days instead of 8 the queries are large, and none had ended after 8 s in eight probes. The test now also asserts that.
A reviewer (a model) noted that a stalled client is disconnected after 60 s. The test now sets 600 s, and asserts that all 14 jobs are running or queued.
