# VJ1: the roots of closed segments were not kept

**Found by.** Independent tester (model), part `query fixes`.

**Symptom.** After the frames of six monthly means were lost, five were computed again.

**Cause.** The fix for H3 saved roots only at the job's end: the command that closes a segment still went straight to the
combiner. Its tests had one segment.

**Fix.** That command saves the root too, which also keeps the roots that the fix for TC1 evicts.

**Cost and limits.** A first attempt let a long job fill the checkpoint pool with roots, so a node now keeps at most
8 MiB of them per job, or the latest if that is larger. See also [H3](h3-undelivered-results.md).

**Test.** `test_roots_of_delivered_segments_are_retained` in `tests/test_retained_roots.py`
