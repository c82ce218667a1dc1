# Open bugs

Causes are paths under `src/`, as the finders reported them. The fixes are suggestions; none was tried. Tests are in
`tests/known_bugs/` ([how to run them](../docs/simulation.md#open-bugs)). Each finder also ran a control without the
trigger, which passed. [H13](bug-h13-regional-anomaly.md) has its own entry.

## Operations, writes and plots

| Id | Finder | Trigger | Effect | Cause | Suggested fix | Test |
|---|---|---|---|---|---|---|
| W18 | independent tester (model), part `writes` | A user without the role `read` repeats `--append` | A permission error; no data changes | `client/ingest/overlap_check.cc` compares through a user query | Compare on the server under the role `ingest`, without revealing values | `test_writes.py::test_append_is_repeatable_without_the_read_role` |

## Delays of other users

| Id | Finder | Trigger | Effect | Cause | Suggested fix | Test |
|---|---|---|---|---|---|---|
| VJ3 | independent tester (model), part `query fixes` | One user's eight queries with large plans and slow memory checks | Another user's query with a large plan waits | From reading: `gateway/gateway.cc` checks memory while it holds the plan, and the plan pool has no share per user | Limit a user's concurrent checks, and let further requests wait without a plan | `test_many_regions.py::test_memory_checks_delay_no_other_user` |
| VJ4 | independent tester (model), part `query fixes` | Several admitted queries whose tasks have about 10 million regions; depends on timing | Other users' point queries take 3 to 20 s | From reading: `schedule/job_description.cc` traverses all regions on the scheduler's loop | Cache the results per task | `test_many_regions.py::test_admitted_chains_do_not_block_the_scheduler` |

## Values

| Id | Finder | Trigger | Effect | Cause | Suggested fix | Test |
|---|---|---|---|---|---|---|
| [TA15](bug-ta15-computed-thresholds.md) | independent tester (model), part `chains` | A packed value is compared with a threshold that is no constant, or passes through `floor` | Cells exactly at the threshold are dropped, as with float64 in NumPy | `filters/expression/compiler.cc` adjusts only constants | An instruction that rounds a packed operand to its decimal value before such operations | `tests/test_rounding.py::test_packed_value_equals_computed_threshold` |

## Partly fixed

The file `bug-ID-*.md` of each states what remains.
C8, C14, S2, S5, U1, U6, VW2, H8 and H13 have an expected failure beside their other
tests. O1 and O2 have none yet.

## Leads

These come from reading or from a single run, and have no test.

- A combiner's second copy uses unreserved memory (K22).
- A catalog beyond the block cache's size and full pools together may exceed a node's budget (U14). A purge loads
  metadata without a reservation (S4).
- Part `retention`: the tiling is not part of the computation id.
- Part `python`: Some track errors name no line.
- Part `write fixes`: a restart beside an open ingest of 162,000 segments took 23 s to become `healthy`.
- `test_user_with_small_and_large_queries_gets_one_share_of_storage_link` failed once on an overloaded machine (K20).
  The cause is unknown; one rerun at a load average of 57 gave a ratio of 1.26, within its limits.
