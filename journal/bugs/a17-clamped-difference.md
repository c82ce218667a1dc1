# A17: a difference with a clamp was converted with the offset

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** `max(sst, 271.35) - normal` of 1 K converted to -272.15 degC.

**Cause.** An expression whose kind could not be derived was taken for a temperature.

**Fix.** A constant in `min`, `max` or `where` has the kind of the other operand, and an expression that is not linear
in its temperatures is ambiguous. The finder's untested remark on the output of a registered filter was not examined.

**Cost.** Converting a nonlinear expression of temperatures, such as a potential temperature, needs `difference`.

**Test.** `tests/test_quantity_kinds.py::test_kind_of_expression_decides_offset` and
`test_nonlinear_expression_needs_parameter`.
