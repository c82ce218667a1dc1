# H8: time means blocked all other large reductions

**Found by.** Independent tester (model), part `histories`.

**Symptom.** Beside 16 long time means, a histogram had read nothing after 50 s.

**Cause.** The combiner granted nothing while its first waiting segment did not fit.

**Fix.** Segments that fit overtake it. Together they hold at most the pool less the need of the first segment, so that
one starts once the segments that did not overtake have finished.

**Cost and limits.** Partly fixed: a segment that does not fit still waits for running segments, so 13 of the 16 time
means start late. Their merge trees need more memory than the pools have, and preemption would discard finished work.
Nothing overtakes a segment that needs the whole share of large queries.

**Test.** `CombinerBackfillTest` in `tests/simulation/combiner_test.cc`. The remainder is the expected failure
`test_short_reduction_advances_beside_long_one` in `tests/test_combine_pool.py`; it needs partials that spill to disk.
