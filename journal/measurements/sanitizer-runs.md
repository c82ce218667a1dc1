# AddressSanitizer on 0.3.0

**`./run asan` has not passed in one whole run.** One run reached its end, with exit status 1: 66 of its 3,789 cluster tests failed. All 66 then passed, or failed
as expected, with the same binary. No run reported a memory error or undefined behaviour. The only two reports were leaks inside HDF5.

The runs shared 32 cores with builds, release tests and a ThreadSanitizer run, at `nice` 5. For about 15 minutes of the whole run, the host withheld up to half of the processor time.

## Runs

| Run | Commit | Load average | Duration | Outcome | Reports |
|---|---|---|---|---|---|
| The suite's first part, 8 workers | e8f04e21 | 120 to 200 | 9 min, then stopped | 137 ran, none failed | 0 |
| 34 files that depend on memory, limits or preloaded libraries, 8 workers | 55717d83 without PIE | 120 to 200 | 16 min | 810 passed. One failed because `simulate` was not built. | 1 |
| `./run asan -n 14` | 032ed10b with the changes of 3692ae65 and e6421d36 | 110 to 375 | 14 min of ctest, 63 min of pytest | 96 of 96 shards. 3,673 passed, 28 failed as expected, 22 were skipped and 66 failed. | 1 |
| Those 66, 10 workers | The same, with the suppression of 4be6ae97 | 60 | 3 min | 64 passed, 2 failed as expected | 0 |

Later C++ changes have not run under AddressSanitizer, among them the repeated pixels of swaths (91474d7f). The suppression of 4be6ae97 also applied to the last 15 minutes of the whole run.

## Failures of the whole run

| Tests | Cause | Outcome |
|---|---|---|
| `test_guarantees_hold_when_coordinator_fails[partition_inbound]` | [A small query repeated finished tasks](../bugs/small-query-retained-partials.md), in the release build too | Fixed in 0e0eeae1. The fix ran only in the release build. |
| One sample of `test_sample_reads_back` | libnetcdf's shared HDF5 leaked 147 bytes. e6421d36 had replaced its suppression with one for the static HDF5, which leaks 288 bytes when it cannot extend a file. | 4be6ae97 suppresses both |
| `test_explanation_uses_measured_link_rates` | The client link's rate was not measured within 120 s | Since 7d822bce, sanitizer builds skip that part |
| `test_a_node_with_a_blocked_disk_gets_no_tasks_of_a_large_query` | No query was free of hedges and remote reads within 30 s, at a load average above 300. The load is the inferred cause. | Unchanged. It passed in 11 s. |
| `test_three_default_gateways_run_40_global_queries_on_a_fine_grid` | After 730 s, a query failed because a storage node was unreachable, while the host withheld processor time. That is the inferred cause; the nodes' logs were not kept. | Unchanged. It passed in 116 s. |
| 61 others | The Python environment was missing for five minutes: 0e0eeae1 contained a symbolic link `.venv` by mistake, and its checkout replaced the directory. | `.gitignore` now matches such a link |

## Skipped tests

| Count | Reason |
|---|---|
| 10 | The cluster simulation and the sanitizers replace the same library functions |
| 5 | In `test_placement.py`, the queries run, but the link is not the bottleneck |
| 5 | They need the binary of an earlier release, which only `./run test` builds |
| 1 | Sanitizers ignore memory locks |
| 1 | It is the control of an opt-in test |

## The start of a process

About 70% of the tests' processor time went into starting and ending `nearcut`, whose 170 MiB of sanitizer data the loader relocated each time. The figures are means of five runs of `nearcut --version`.

| Build | CPU seconds | Peak resident MiB | Verdict |
|---|---|---|---|
| PIE | 0.46 | 440 | |
| `-no-pie` | 0.19 | 289 | Chosen; it loses no check |
| Also `report_globals=0` and `detect_leaks=0` | 0.04 | 75 | Rejected, because it drops two checks |

## Fuzzers

`./run fuzz` was not run, because the machine was never idle enough. The fix of its link error is still unchecked.
