# S3: planning a few time filters took gigabytes

**Found by.** Independent tester (model), part `stress`.

**Symptom.** One `explain` of `stride`, `rolling_mean`, `stride` and a percentile took a gateway of 512 MiB to 900 MiB.

**Cause.** The tiling stored every source region of a task, and the producer of a cut stream a pipeline for each region.

**Fix.** Both process regions as they are visited. The tables that merge equal regions have 4,096 entries each, and
planning reserves them first.

**Cost and limits.** Outside planning, those tables (272 KiB for each stage with several input regions, except the last
such stage) exist briefly without a reservation.

**Test.** `tests/test_planning.py::test_planning_stays_within_memory`, and `region_limit_test.cc` for the merged counts.
