# Review of the tests that changed before release 0.3.0

An independent tester (model) read every change of a test, a timeout, a skip, a suppression and a check of the harness after e8f04e21. It asked whether each is as strict
as before, and whether a new test can fail by chance. No seed changed, and no test of the release build became weaker.

## Changed tests

| Change | Verdict |
|---|---|
| `test_large_plan_is_queued` keeps its stalled clients for 600 s, and counts their jobs | Stricter |
| `test_series_time_zones.py` was replaced by tests in `test_named_inputs.py` | Stricter: they compare results, also for a CSV file |
| `test_update_replaces_a_reprocessed_granule` expects four lines fewer after a shift | As exact. It had counted a scan twice. |
| The second platform, and the second instrument, of two tests of simultaneous granules have other pixels | As strict. The former inputs are now questioned, which a new test asserts. Satellites in tandem cover the same area. |
| `test_concurrent_corrections_stay_within_memory` sends write tokens | As strict, and follows the HTTP reference. A failed fetch of a token would have hung the other threads, so the fetches now precede them. |
| `has_exited`, `kill_node` and `pause_node` compare start times | As strict. A node without a matching `node.pid` would escape `get_peak_memory`, but only the test of recycled pids edits that file. |
| `test_down_does_not_signal_a_recycled_pid` shares its setup with a new test | As strict |

## Weaker only under sanitizers

| Change | What still covers it |
|---|---|
| `test_explanation_uses_measured_link_rates` ends before the client link | The release build |
| `test_admitted_chains_do_not_block_the_scheduler` is skipped under ThreadSanitizer | The other builds |
| `test_concurrent_and_stalled_readers_of_large_metadata` sends 40 requests, not 120 | The release build. There a case took at most 2.6 s at a load of 100, against a timeout of 30 s. |
| The single-threaded simulation does not run under ThreadSanitizer | The other builds |
| The leak suppression matches `^H5` | It has the scope that the former one had before HDF5 was linked statically. Both hide a handle that nearcut does not close. |

## New tests

None asserts an elapsed time, an order of events or a count of retries. The checker of random histories is tested in one process, and the histories are not part of CI.
`test_small_overlap_within_two_cuts_is_refused` depends on which cells the sample has, which is a fixed hash.

## Code that was read with them

| Change | Result |
|---|---|
| Repeated pixels of swaths | Lost data: [SW5](../bugs/sw5-omitted-pixels.md). After the fix, 40 random cuts into three files with overlaps and gaps gave the exact pixel count 34 times, and 6 refusals, all with a gap. 96 consecutive granules needed no option. |
| Division of one or two long tasks | A regression with lags in four tasks had the bits of a box of it in one task. So had a mean, a deviation and a median in four and two tasks. The memory is measured again after each division. |
| Searches on axes, the memory of JSON, local midnights, the header's version, the mutex of the descriptor pool | No find by reading. The three earlier releases wrote header versions 1 and 2. |
| NaN in integer arrays | `fill()` and `flat` [still stored it](../bugs/integer-of-nan.md); fixed |
| The handler of fatal signals | A blocked log kept the crashed node's other threads running. An alarm now ends the process after 10 s. |
