# C9: the console dropped a step at a blank time bound

**Found by.** Independent tester (model), part `clients`.

**Symptom.** With only From, the last daily mean was missing.

**Cause.** The blank became the step's label, but beside a plain date a box selects by midpoints. The other axes always
select by coordinates.

**Fix.** A blank time is an open bound.

**Cost and limits.** None.

**Test.** `test_console.py::test_blank_time_bound_includes_a_last_step_that_is_labelled_at_its_start`
