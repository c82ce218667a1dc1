# A Python filter turned missing cells into -9.2e18

**Symptom.** A function that returned `round(sst)`, `int(sst)` or `math.floor(sst)` gave -2^63 as a valid value in each missing cell, which then entered means.

**Cause.** Python raises `ValueError` for NaN, which would make the outputs missing. Numba emits a conversion whose result is undefined.

**Fix.** The compiler passes the argument of each such call in the user's functions through a check that raises the exception. Numba's own functions are unchanged, and
`array.astype(int)` is as undefined for NaN as in NumPy. The first fix missed `integers[index] = value`, which converts without a call; each stored value now
passes the check too, also through `flat` and `fill()`.

**Test.** `tests/query/test_python_filters.py::test_integer_of_a_missing_value_is_missing` and `test_missing_value_in_an_integer_array_is_missing`.

**Found by.** An independent tester (model), and the assignment by a second one.
