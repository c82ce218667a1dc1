# I13: the order of files decided whether their types mix

**Found by.** Independent tester (model), part `sources`.

**Symptom.** Files with int16, uint32 and float32 were refused in this order.

**Cause.** Types were widened pairwise, first to int64, which no floating-point type holds.

**Fix.** The type is chosen from the set of all source types.

**Cost and limits.** A dataset that is already stored as int64 accepts no floating-point file.

**Test.** `test_ingest_series.py::test_three_files_have_a_common_type`
