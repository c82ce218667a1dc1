# A24: `gradient` added a second variable of one name

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** A later mask read the stored `sst_gradient`, while the output was the computed one.

**Cause.** The filter appended its variable without looking for the name, and lookups take the first.

**Fix.** The reference is ambiguous, so the query is refused with a remedy.

**Cost.** Such a query needs a `derive` that copies the variable.

**Test.** `tests/test_grid_edges.py::test_gradient_adds_no_second_variable_of_one_name`.
