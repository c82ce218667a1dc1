# S13: a cancelled job kept computing

**Found by.** Independent tester (model), part `stress`.

**Symptom.** Long after `job cancel`, `marine_heatwave` with a very fine `regrid` held its processors, slots and memory.

**Cause.** Work yielded and checked for cancellation only per source buffer, for which a stage may write any number.

**Fix.** The pipeline does both for each buffer that any stage writes.

**Cost and limits.** Two more clock readings per buffer and stage.

**Test.** `tests/test_fairness.py::test_cancelled_work_ends`.
