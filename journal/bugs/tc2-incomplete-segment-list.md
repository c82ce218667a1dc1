# TC2: an incomplete list of unreadable segments was called complete

**Found by.** Independent tester (model), part `core`. Its test was lost; this case was found by reading.

**Symptom.** With both storage nodes paused, the error of an anomaly series listed 4 of its 16 segments, with
`is_segment_list_complete`.

**Cause.** If the holders of a task's main run were unreachable, the check listed that run and ended the task's probe.
A task can also read other runs, halos and a second dataset.

**Fix.** Only a finished probe counts as a check. At the deadline, the runs with unreachable holders are still listed,
but their tasks count as unchecked.

**Cost and limits.** With unreachable nodes, the check can take its full 25 s instead of 15 s.

**Test.** `tests/test_unreadable_segments.py`
