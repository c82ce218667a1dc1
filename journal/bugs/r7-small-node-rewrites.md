# R7, W10: the smallest nodes could not rewrite float64 segments

**Found by.** Independent testers (models), parts `replicas` and `writes`.

**How it showed.** With 64 MiB, the append that merges tails failed, and so did every correction.

**Cause.** A rewrite needed more than the whole pool `ingest`. Its buffer padded every row to 64 cells, and it reserved
one source range per time step.

**Fix.** The buffer is dense, and the ranges are counted. A rewrite that still exceeds the pool takes the rest from the
pool `read`.

**Cost.** On such nodes, remote reads have less memory during a rewrite.

**Test.** `test_small_nodes.py`.
