# TA15: computed thresholds drop the packed value at the threshold (open)

**Found by.** Independent tester (model), part `chains`.

**Symptom.** `ice >= where(c, 1, 0.5)` kept 67 cells instead of about 41,230. `floor(ice)` is 0 for a stored 100.

**Cause.** The stored 100 decodes to 0.99999998. The fix of [A28](bug-a28-packed-thresholds.md) moves the constant of a
comparison during planning, and these expressions have no such constant.

**Fix.** None yet. Moving the constants inside `where` would cover neither `==`, `floor` nor thresholds in variables. A
complete fix rounds the operand during evaluation, which must keep means and regridded values unchanged.

**Cost and limits.** The result is that of NumPy on values decoded as float64. `where(c, ice >= 1, ice >= 0.5)` keeps
the cells.

**Test.** `test_rounding.py::test_packed_value_equals_computed_threshold` is expected to fail.
