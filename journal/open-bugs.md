# Open bugs

Causes are paths under `src/`, as the finders reported them. The fixes are suggestions; none was tried. Tests are in
`tests/known_bugs/` ([how to run them](../docs/simulation.md#open-bugs)). Each finder also ran a control without the
trigger, which passed. [H13](bug-h13-regional-anomaly.md) has its own entry.

## Disk space

| Id | Finder | Trigger | Effect | Cause | Suggested fix | Test |
|---|---|---|---|---|---|---|
| TR1 | independent tester (model), part `retention` | A first ingest fills the disks, nodes are added, and the command is repeated | "No space left on device" until `dataset abort`, with `healthy` replication | `replica/garbage_collector.cc` skips the generations of open attempts, so the old nodes keep the shards of moved groups. Each repetition renews the attempt | Treat the uploads of open attempts like committed extents when collecting moved shards. Repair already copies them (R13) | `test_disk_space.py::test_first_ingest_continues_after_nodes_were_added` |
| TR2 | independent tester (model), part `retention` | An ingest that failed on full disks is repeated within 60 s after nodes were added | Moves never finish and free no space; from reading, `drain --wait` does not return | Joining renews the attempt but keeps its `placement_epoch` (`catalog/data_transactions.cc`), and `finish_moves` waits for it (`replica/catalog_controller.cc`) | Raise the attempt's epoch once its earlier uploads are copied | `test_disk_space.py::test_repeating_an_ingest_does_not_prevent_moves` |
| TR3 | independent tester (model), part `retention` | A node returns after its repair, on a cluster that is 70% full | It fills its disk, and appends fail. In a later run, all seven disks were 90 to 93% full | `level_loads` (`catalog/placement_balancer.cc`) gives it other groups than it stores, which it copies before it collects the old ones (`replica/replica_maintainer.cc`; TR4) | Readmit it after it has collected its moved shards, or return its former groups | `test_disk_space.py::test_append_after_return_of_a_node` |
| TR4 | independent tester (model), part `retention` | A purge during a drain or repair | The receiving nodes free nothing until the end, and keep copying the purged dataset | In `replica/replica_maintainer.cc`, collection follows the check in one thread, and the check uses one snapshot | End a check when a collection is due, keeping its progress; continue with a new snapshot | `test_disk_space.py::test_purge_frees_space_during_a_drain` |

## Operations, writes and plots

| Id | Finder | Trigger | Effect | Cause | Suggested fix | Test |
|---|---|---|---|---|---|---|
| W18 | independent tester (model), part `writes` | A user without the role `read` repeats `--append` | A permission error; no data changes | `client/ingest/overlap_check.cc` compares through a user query | Compare on the server under the role `ingest`, without revealing values | `test_writes.py::test_append_is_repeatable_without_the_read_role` |
| TR5 | independent tester (model), part `retention` | A `remove-steps` request is retried after the dataset was deleted or replaced | 404 or 400 instead of the original response | `gateway/step_removal_route.cc` returns other errors than `failed_precondition` before it reads the write log | Read the log first | `test_writes.py::test_retried_removal_gets_original_response_after_deletion` |
| U18 | independent tester (model), part `suspects` | Shards written by the unreleased commit 6f07657 | Queries fail with "malformed frame", while scrubs pass and replication is `healthy` | They have format version 2 too, but another codec, and `replica/scrubber.cc` does not decode | Decode one frame per shard in a scrub | `test_operations.py::test_undecodable_shards_are_not_healthy` |

## Partly fixed

The file `bug-ID-*.md` of each states what remains.
C8, C14, S2, S5, U1, U6, VW2, H8 and H13 have an expected failure beside their other
tests. O1, O2, U4, R15 and TD6 have none yet.

## Leads

These come from reading or from a single run, and have no test.

- Part `retention`: TR2 also blocks `drain --wait`. The 400 of TR5, after a replacement that has only the removed steps,
  was seen once.
- A combiner's second copy uses unreserved memory (K22).
- A catalog beyond the block cache's size and full pools together may exceed a node's budget (U14). A purge loads
  metadata without a reservation (S4).
- Part `retention`: a node whose remaining disk is too small after a disk failure never collects or rejoins
  (`check_capacity`). `collect_blobs` can delete a moved blob just after a commit has counted it.
  The tiling is not part of the computation id.
- Part `python`: Some track errors name no line.
- Part `write fixes`: a restart beside an open ingest of 162,000 segments took 23 s to become `healthy`.
- `test_user_with_small_and_large_queries_gets_one_share_of_storage_link` failed once on an overloaded machine (K20).
