# Review of the tests that changed with studies, grids and swaths

The reviewer was an independent reviewer (a model), who wrote none of the changes. The review covers every change from 6f9cbf32
to 5b1ea002 to a test that existed at 6f9cbf32, and the new tests with processes. The verdicts come from reading, unless a run is
named. Runs used the release build on a 32-core machine with a load average of up to 120.

No change that was read hides a defect of the product.

## Weaker

| Test | Change | Verdict |
|---|---|---|
| `test_one_cell_gives_a_series_...` | All three pointer positions moved west of the map's centre | **Weaker, and restored.** An earlier position now has a missing value, which the test could not parse. It checks six positions on both sides. |
| The tutorial's test, now `test_guide.py` | The index comes from Python instead of a CSV file of the command line | **Slightly weaker** for that path. Its reference, the 72 and 68 values and the tolerance of 1e-6 stay. The installation still runs, and six more pages are compared with references. |
| `test_readme_lists_every_page` | The manual's index lists the pages | **Slightly weaker:** the README need not name a page. Its links are still checked. |
| `test_openapi.py`, `list_jobs` | Wait for `has_history`, then assert once | Stricter in `test_openapi.py`, which waited until the job appeared. The two users of `list_jobs` now **tolerate** a list that declares itself incomplete. |

## As strict or stricter

| Test | Change | Verdict |
|---|---|---|
| `tests/faults/test_detached_jobs.py` | A job that did not queue requires that the query in the slot has failed; shards are collected after `resume-gc` | Stricter. Two jobs beside a live query passed before. |
| `test_single_task_runs_without_a_combiner_...` | A taller box, and 288 instead of 256 MiB | Equal. In a run with the earlier values, the query completes, and only the premise fails: the combiner now fits. The test still asserts that premise. |
| `ShortJobsFinishFirstOnALargeCluster` | Measured costs, unequal processors, longer latency, and a combine pool 16 times as large | The limits are unchanged, but the workload is another one, and no longer fills that pool. With `full_size_scenario.cc` of 6f9cbf32, the test passed too. |
| `test_input_past_a_limit_is_refused_...` and the rest of its file | `stream()` replaces `to_xarray()` | Equal. `to_xarray()` now divides positions into requests, so only `stream()` still sends the oversized one. The messages are unchanged. |
| Refusals of curvilinear and rotated grids | Replaced | Equal. The NEMO sample must read back unchanged, and nominal axes must give way to the positions. A rotated grid without its pole is still refused. |
| Four comparisons that skip `crs` | The new variable holds no data | Equal for all earlier variables. The conformance test still compares it between Zarr and NetCDF, and `test_native_outputs.py` reads it with GDAL. |
| `CASES_BEYOND_CDO` | Adds `lags` and `linear_track` | Justified: in a run, CDO opened neither file. Their other formats are checked, no earlier case left the CDO check, and every built-in filter still needs a case. |
| `test_registered_filters.py` | ABI version 3 is refused instead of 2 | Equal: 2 is now valid. |
| The console's other tests, `simd_targets_test.cc`, `partition_slots_test.cc`, `segment_load_test.cc` | New selectors and signatures | Equal. The dataset of the SIMD test draws the same values for one level. |
| `input_reference.py`, `draw_box` | The reference ignores an inherited box, and boxes cut through cells | Stricter: the reference no longer copies the planner's rule. |

The remaining changes add cases or rename paths.

## Tolerances of `tests/grids`

Their author had set some after seeing results, so the differences were measured.

| Comparison | Largest difference | Earlier limit | Limit now |
|---|---|---|---|
| Integral after a regrid, relative | 2e-14 | 1e-10 | 1e-12 |
| Areas of projections, relative | 2e-9 | 1e-6 | 1e-8 |
| Areas beside an unused subdomain, relative | 0.002 | 0.05 | 0.005 |
| `remapcon` on generated grids | 0.0077 on the tripolar grid at 0.5 degrees, otherwise 0.0007; the mean is at most 4.2e-5 | 0.01 | Also 5e-4 for 99% of the cells, and 1e-4 for the mean |
| The share of CDO's cells that are compared | At least 0.93 | 0.75 | 0.9 |
| `remapcon` on the samples | 0.0014 K and 0.0003; the means are 8e-6 K and 2e-6 | 0.005 K and 0.001 | Also 1/200 of that for the mean |
| Areas from derived corners; area of a nearest regrid | 1.1%; 1.0% | 2% | Unchanged |

The small means show no systematic error. The cause of the largest tripolar difference was not examined.

## New fault tests

- `tests/faults/test_reuse.py` uses the unchanged checker and faults, and compares the bits of every version with an uncached run. It
  requires only that some bytes are reused after each fault.
- `find_gateway` returns any compute node if a detached job has completed, so a stalled test checks less instead of failing. In a run
  that recorded the state before each kill, all 5 jobs of `test_named_inputs.py` were running, and the 2 other detached jobs were queued.
- In that run, the swath's match-ups **had completed** before the kill, because their first buffer arrives last. A new case kills the nodes before it.

## Failures by chance

These were found by reading, and fixed. None was seen to fail.

| Test | Cause | Fix |
|---|---|---|
| `test_statistics_count_the_inputs`, `test_usage_includes_the_inputs` | Hedges, retries and reconnections change `read_bytes` | The same assertions, on the first run without any |
| The swath's detached job | It waited for a gateway, which a completed job lacks | The shared `find_gateway` |
| `test_repeated_large_query_takes_the_roots_...` | One corrupt byte in 500 can miss a small root, whose offset depends on the order of writes | One byte in 16 |

The new tests of faults, reuse, named inputs, swath results, tiles, Zarr, search, Python filters and memory passed once while each node
was stopped for 60 to 200 ms with a probability of 0.3 per second. Most of them also passed with stops of 0.4 to 1.5 s.

**One failure was not explained at the time.** With those longer stops, the fixture `Sources`, which injects no fault, failed because two storage nodes refused
connections until the query gave up. The kernel logged no crash, and the harness had deleted the nodes' logs. In 48 further runs of that
fixture with twice as many stops, it did not recur. So `test_reuse.py` ran only with the short stops. Its probable cause is [a signal to a reused pid](../bugs/reused-pid-killed.md).
