# Review of the tests that changed with reuse, detached jobs and replica pools

The reviewer was an independent reviewer (a model), who wrote none of the changes. The review covers every change from c78206f
to fff71d4d to a test that existed at c78206f, and the new tests with processes. The verdicts come from reading, unless a run is
named. Runs used the release build of 259abd76 on a loaded 32-core machine.

No change that was read hides a defect of the product. The largest loss of coverage is that the harness turns the cache off.

## Weaker

| Test | Change | Verdict |
|---|---|---|
| `harness/cluster.py` | `NEARCUT_DEFAULT_CACHE=false` for every cluster, the shared one too | **Weaker.** It keeps assertions on read bytes meaningful, but only `test_cache.py` and `test_partial_store.py` run the product's default. No fault test under load, and no test of the memory budget, fairness or upgrades does. With the default set to `true`, `test_reference.py`, `test_filter_conformance.py` and `test_slow_filter_shares_work_memory` passed in one run. |
| `test_security.py` | No 403 is expected from a route with the role `any` | **Weaker as a general guard.** The 401 checks stay. `test_reader_changes_only_own_saved_datasets` expects 403 from all seven dataset routes with that role, but its list is fixed, so a later `any` route gets no such check. |
| `PacingShortensTheStalls...` | Replaced by five `BusyDiskTest` cases | **Throughput is weaker:** 97% of the limit instead of all of it in every slice. Latency is stricter: 40 ms for four dependent reads instead of one stall. |
| `test_execution_test.cc` | The memory limit excludes blocks that existed before the work, and is not checked with a store | **Slightly weaker.** Earlier callers have no store and keep the check. Reuse reserves its memory outside the work pool, and this test does not compare those reservations with the use. |
| `RejectsMalformedFramesOrStaysWithinItsArrays` | Even seeds take the new masked path | **Slightly weaker:** the earlier path gets half of the seeds. |

## As strict or stricter

| Test | Change | Verdict |
|---|---|---|
| `workload.py`, `run_fault_free_scan` | The reference needs two equal runs without hedges, retries or reconnects | Stricter. `MAX_REREAD_FRACTION` is unchanged, and hedges can no longer inflate the reference. It can no longer be too low either, which failed correct runs. |
| `workload.py`, `changes.py`, `deployment.py` | Parameters for replicas, storage nodes and etcd members | Equal: the defaults are the earlier values. |
| `mutations.cc` | The mutant omits every requested repair, not only the audit | Equal. Only the injected bug lasts longer; the checker and the expected violation are unchanged. |
| `test_moved_query_waits_for_memory` | Waits until the gateway has dropped the earlier job | Equal. The wait is part of the set-up, and fails if the job is never dropped. |
| `test_query_without_job_id_survives_...` | Three times as many days | Equal. The same quarter is read first, and the rest exceeds the socket buffers. |
| `test_fairness.py` (S5) | The 128 MiB case is no expected failure | Stricter; the 40 s limit is unchanged. |
| `test_anomaly_tasks.py` (H13), `test_placement.py`, `tests/simulation` | None | Unchanged. H13 is still open, and a strict expected failure. |
| `reuse_tracker_test.cc` | Deleted with its class | Equal. `BulkPageTrackerTest` checks that scans evict neither headers nor what small queries read, and the limit. |
| `dataset_splice_test.cc` | Removals are lists; updates also remove steps; step ids are checked | Stricter. The added draws change the sequence of each seed. |
| `placement_test.cc` | Shared helpers, 400 and 1,000 nodes, capacities, racks | Stricter. Half of the nodes may now be excluded only as a rack and a minority, which has its own test. |
| `lease_configuration_test.cc` | A renamed constant, still 5; two new cases | Stricter |
| Cluster simulation, faults and writes | Maintenance (weight 2 of 31), replica changes (3 of 24), a second removal, bursts | Stricter, with no new excuse. Each of the 200 seeds now gives another run, and some datasets have three replicas. Its queries have no filter. |
| Cluster simulation, `descriptor.cc` | `EPOLLONESHOT` | Equal. As before, `EPOLL_CTL_ADD` and `EPOLL_CTL_MOD` are not distinguished. |
| `test_disk_space.py`, `test_full_disks.py`, `test_mount_records.py`, `test_upgrade.py` | `disk_capacity = "1TiB"` | Equal: small disks get as many groups as before. Shares by capacity have their own test. |
| `test_a_purge_frees_disks_that_a_repair_has_filled` | The set-up fills in steps of one day | Equal. In 15 of 15 runs the disks were 76% to 81% full, the repair needed 115% to 116%, and the test passed. |
| `test_replicas_with_the_contents_of_an_older_version_...` | Queries until the node reports a repair | Equal. Every answer is compared, and all shards must still be repaired. |
| `test_shell_completion.py` | `--mem` instead of `--me` | Equal: `--metadata` made the prefix ambiguous. |
| `test_busy_disks.py` | A shared constant; a new test | Equal |
| `SumsEveryFormOfChunkAsTheDefinitionDoes` | Runs both paths | Stricter |
| `shared_scan_test.cc` | A bad shard is permitted only in the case that removes shards | Equal; three new cases |
| `segment_reader_test.cc`, `shared_prefix_test.cc`, `replica_report_test.cc`, `result_stream_test.cc`, `admission_test.cc`, `packed_partial_test.cc` | Follow changed interfaces | Equal; no assertion changed. |
| `test_openapi.py`, `test_console.py`, `test_etcd_members.py`, `test_operator_files.py`, `test_filter_conformance.py`, `test_cluster_simulation.py`, `computation_id_test.cc`, `fusion_test.cc`, `regrid_test.cc`, `http_test.cc` | Only additions | Stricter |

## New tests under stalls

Most new files with processes ran once, in whole or in part, while a random storage or compute node of the test's cluster was
paused for 1 to 3 s, with gaps of 0.2 to 1.5 s. etcd was not paused. One run finds only frequent failures. Of
`tests/faults/test_detached_jobs.py`, only six cases ran to their end.

| Test | Finding | Fix |
|---|---|---|
| `test_backup_has_finished_and_unfinished_jobs` | **Failed:** `show_job` returned `{}` after one failed command. | dd423ad3 makes it wait. |
| `test_files_of_a_failed_disk_go_to_all_other_disks` | **Failed,** and again with a deliberate pause during `generate`. Groups then move, and `lost_shards` includes moved files, which need no repair. | Wait until each shard has exactly two copies before the listing. That passed with the same pause. |
| `test_job_completes_while_a_node_has_failed[queued-owner-kill]` | **Failed:** the job was never seen queued. The cause is not confirmed; probably the query of `hold_slot` lost its slot, and the job ran at once. | Untested: if the job ends without being queued, hold a slot and submit again. |
| `test_slow_filter_shares_work_memory[128MiB]` | The query took 13.8 s of its 40 s. Preemption begins after 5 s. | If it fails, measure what follows the preemption before changing the limit. |
| `test_saved_dataset_expires`, `test_only_its_user_and_administrators_...`, `listJobs` in `test_openapi.py` | By reading: a listing omits finished jobs if etcd needs over 2 s. | Repeat the listing until it has the job. |
| `test_backup_has_finished_and_unfinished_jobs` | By reading: two replicas of each shard are asserted at once, while each node collects garbage on its own. | Wait for that state. |
| `test_job_waits_for_unreadable_segments_...` | By reading: the first waiting reason need not name both killed nodes. | Wait for a reason with both ids. |

`test_bursts.py` ignores `finished_work`, and its checker requires two holders of an acknowledged shard also where the dataset has
three replicas. `test_replica_counts.py` checks the third, but without faults.
Under the pauses, its cases `two_nodes` and `one_of_two_racks` passed, in 81 s and 146 s. `rack_and_node` ran only without the
filter host, and had no violation except the failed registrations.

## Since then

`tests/faults/test_reuse.py` runs the workload of the fault tests with the cache on, beside corrections and six faults, one of which restores a disk with stale entries.
It failed, as it should, when the generation was left out of the keys.
