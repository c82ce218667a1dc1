# Two executions of a filter in one result segment

**Symptom.** After a node or a filter process failed, a result segment had its first buffers from one execution and the rest from another. With a
filter that is not deterministic, the query completed with a mixture of both, and no error.

**Cause.** The repeated execution computed the delivered frames and dropped them without a comparison.

**Fix.** Frames carry a running checksum of their execution, and processes repeat a sample of their blocks; see
[Filters in Python](../design/python-filters.md#nondeterminism).

**Test.** `tests/query/test_filter_abi.py::test_differing_executions_are_not_joined_into_one_result_segment`, which shows the mixture without the checksum.

**Found by.** A review of the code (model).
