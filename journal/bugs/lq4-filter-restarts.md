# LQ4: registered reducers are slow on small nodes (open)

**Found by.** Independent tester (model), part `overload`.

**Symptom.** A scan of 28,800 small segments with a registered reducer took 26 s of CPU time on nodes of 192 MiB, and 3 s on
nodes of 1 GiB. Concurrent scans all advanced at equal rates, so they are slow, but do not stop.

**Cause.** From reading: a process serves one query, and the `filter` pool of a small node keeps only one idle process. Tasks
and merges displace each other's processes, so most start a new one. Six concurrent queries have that effect at 1 GiB too.

**Fix.** Not tried. Sharing a process between queries would let a filter see another query's data.

**Cost and limits.** The added time is about 1 ms per task, so it matters only for very small segments.

**Test.** `tests/known_bugs/test_filter_restarts.py` is an expected failure.
