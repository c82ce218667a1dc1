# TC1: slow clients filled the combine pool

**Found by.** Independent tester (model), part `core`. Its test was lost; this case was found by reading.

**Symptom.** Beside two stalled clients, another user's time mean did not finish in 30 s.

**Cause.** A root kept its combine memory until the client had read its frames. A job that was paused for its client
also kept the slots of its unmerged segments.

**Fix.** A combiner tells the jobs that hold slots when another job waits for its first. A job with a slow client then
moves its waiting roots to the checkpoint pool, and opens fewer segments until the client catches up. A paused job
finishes the merges that it has begun. A first attempt kept one root per job, which still blocked a segment that needs
nearly the whole pool.

**Cost and limits.** A root that the checkpoint pool drops is computed again. It is therefore moved only after it has
waited for as long as it took to compute, and at least 2 s. Other jobs wait that long.

**Test.** `test_reduction_completes_beside_stalled_clients` in `tests/test_combine_pool.py`, and
`StalledAndSlowClientsReleaseCombineMemory` in `tests/simulation/simulation_test.cc`
