# The independent check of the promises

The scheduler had passed 100,000 simulation seeds, but no real process had been partitioned, and no fault
had hit queries and ingests together. The tests in `tests/faults` were written from the promises, by a
model that had not written the system. The same model then made the fixes; nobody else has reviewed the
test corrections below.

## Promises

| Promise | Source | Checked by |
|---|---|---|
| The result equals the reference, each segment counted once | G1 | `reference_equality` |
| The same bytes for every placement and fault | Design, section 6 | `bit_identity`, against a separate fault-free cluster |
| Otherwise an error names the segments, and the query can resume | G1 | `test_query_names_segments_without_a_replica...` |
| Each buffer once and in order, across reconnections and a killed client | G2 | `exactly_once`, `test_resume_finishes_the_output...` |
| No node exceeds its budget | G3 | `memory_budget`, at 128 MiB. This load is light; overload is in `test_admission.py`. |
| Queries complete and do not restart | G4 | `completion`, `finished_work` |
| An acknowledged dataset survives the loss of a node | G5 | `durability`, and reads after a second node is killed |
| An acknowledged filter survives it too | G5 | `filter_durability`, added later by another model |
| A later query sees an acknowledged version | storage.md | `visibility`, through all gateways |
| Ingests work with one node down, and are safe to repeat | storage.md | `ingest_availability` |
| A returning node catches up; damaged replicas are repaired | storage.md | The restart faults, `test_damaged_replicas...` |
| Queries run without a quorum of etcd | storage.md | `test_queries_survive_a_node_failure_while...` |
| Cancellation frees a job's memory | jobs.md | `test_cancellation_frees_the_work...` |

The history holds raw response bytes. The Python client answers a gap in the stream by reconnecting, so
a history of what it yields would not show the `drop_buffer` mutant.

## Findings in the system

The first run failed 13 of 53 tests. No run gave a wrong value, or a repeated or missing buffer.

| Finding | Evidence | Fix |
|---|---|---|
| A small query lost all finished work with its combiner | 8 tests: 27 to 48% re-read, limit 25% | A worker moves its released partial to free checkpoint memory. With the workload and limit unchanged, all 10 combiner tests passed. |
| After a restore of an old backup, garbage collection deleted newer versions | Known | A restore suspends collection until `catalog resume-gc`. Comparing file times with the backup's was rejected: repairs rewrite them. |
| After a restore, an append reuses a version number, so an old cursor would mix two datasets | Reading the code for the previous fix | `computation_id` includes the version's generation. |
| A cancelled, disconnected job kept its work for 30 s | Known | Its last gateway tells all nodes. Connected jobs cause no broadcast. |
| The alias `DatasetResolver` and a class had one name | The mutant includes both headers | The class is `VersionResolver`. |

The wrong first guess for the re-reads was the checkpoint interval. In fact the 5 MB test queries were
small queries, which have no checkpoints. That also showed that no test covered checkpoints, so a fourth
scan of 37 MB was added. The findings of the benchmark are in `fault-cost.md`.

## Findings in the tests

- Four runs reported shards with one replica. All were the uploads of an append that fills a segment,
  which the commit compacts and garbage collection was already deleting. The check now applies to the
  shards that the version names, and also requires their exact count.
- In three runs a scan had ended before the fault, which the test treats as a failure. The streamed scan's
  tasks were four times larger, so it finished early; it now has the others' shape. The victim is chosen
  earlier, and if a scan has still ended, new scans start before any fault is injected.

## Not covered

Power loss, clock jumps, a slow or hanging disk, and more than four storage nodes.
`finished_work` uses the bytes that nodes report; only the benchmark includes those of the failed node.
