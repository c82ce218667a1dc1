# Open bugs

Causes are paths under `src/`, as the finders reported them. The fixes are suggestions; none was tried. Tests are in
`tests/known_bugs/` ([how to run them](../docs/simulation.md#open-bugs)). Each finder also ran a control without the
trigger, which passed. [H13](bug-h13-regional-anomaly.md) has its own entry.

## Operations, writes and plots

| Id | Finder | Trigger | Effect | Cause | Suggested fix | Test |
|---|---|---|---|---|---|---|
| [US3](bug-us3-long-time-axis.md) | independent tester (model), part `memory and value fixes` | OPeNDAP or the xarray backend on 745,000 steps with bounds, on a gateway of 512 MiB | A refusal that asks for more memory | `gateway/dataset_description.cc` and `gateway/opendap/opendap_service.cc` copy the whole time axis into the pool `request` | Stream the coordinates | `tests/test_long_time_axis.py -k coordinates` |

## Queries

| Id | Finder | Trigger | Effect | Cause | Suggested fix | Test |
|---|---|---|---|---|---|---|
| [LQ4](bug-lq4-filter-restarts.md) | independent tester (model), part `overload` | A registered reducer over many small segments, on small nodes or in several queries | About 10 times the CPU time; no failure | From reading: `filters/sandbox/process_pool.cc` keeps too few idle processes | Keep idle processes in unused work memory | `test_filter_restarts.py` |

## Partly fixed

The file `bug-ID-*.md` of each states what remains.
C8, C14, O1, O2, O6, U16, S2, S5, U1, U6, VW2, TH2, TP9, H8 and H13 have an expected failure beside their other tests.
The remainder of TO2 has none. The original case of TO3 was not confirmed as fixed. K23 was not tried.

## Leads

These come from reading or from a single run, and have no test.

- A combiner holds an arriving partial twice while it unpacks it, one at a time, and reserves one copy (K22). Eight concurrent
  reductions with 224 checkpoints and 13 restored partials took paused and resumed nodes of 128 MiB to only 44 MiB.
- A catalog beyond the block cache's size and full pools together may exceed a node's budget (U14).
- Part `overload`: on 240 nodes of one machine, etcd was unavailable for 230 s, perhaps from the load.
- Part `storage fixes`: `should_collect_first` has no time limit.
- Reviews of the tests that left `tests/known_bugs/`: two cases of I15 and that of S3 observe for a shorter time than before,
  and those of S4 accept 503 for all requests but one.
- Part `late fixes`: `(t + 40) * 1.8 - 40` needs `difference`.
  `test_small_query_does_not_wait_for_planning` allows 30 s instead of 3 s, and TO2's test relies on fixed sleeps.
- Part `write fixes`: a restart beside an open ingest of 162,000 segments took 23 s to become `healthy`.
- `test_user_with_small_and_large_queries_gets_one_share_of_storage_link` failed once on an overloaded machine (K20).
  The cause is unknown; one rerun at a load average of 57 gave a ratio of 1.26, within its limits.
- `test_user_queries_the_latest_version_after_all_nodes_restart_without_etcd` failed once at 68aa6cd (K20): the gateway did
  not serve within 120 s. It then passed 266 times in a row, and the cause is unknown. One untested idea is a witness whose
  saved catalog lacks a member.
