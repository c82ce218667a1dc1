# L11: a derived int64 that equalled the fill value read as missing

**Found by.** [Differential fuzzing](../design/differential-fuzzing.md).

**Symptom.** `(bits << 63) + 2` was missing where `bits` was 1.

**Cause.** The result is -9223372036854775806, the fill value of int64, and no wider type exists.

**Fix.** `derive` fails the query if a valid cell of an int64 output has that value. Variables with `output: false` may
have it.

**Cost and limits.** One more pass over each integer output of `derive`. The value still cannot be returned, and the
query fails even if a later filter would remove the cell.

**Test.** `test_arithmetic_limits.py::test_derived_int64_that_equals_the_fill_value_is_refused`
