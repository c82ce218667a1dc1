# VL1: `convert_units` guessed which operands are counts (with VL2 and VL3)

**Found by.** Independent tester (model), part `late fixes`.

**Symptom.** Without `variables`, a conversion to `%` multiplied a count by 100 (VL1), changed an angle (VL2), or omitted
an integer fraction (VL3). With `sst` as an output, `sst - air` subtracted kelvins from degC. The same cause converted a
second dataset's angle, and a regridded count that was an output.

**Cause.** The default took the storage type for the meaning of a variable, and silently omitted operands beside an
output.

**Fix.** `filters/conversion_scope.cc` converts an operand only if its metadata show that it is meant, and omits it only
if they show that it is not, or that its values would not change. Every other case is refused and asks for `variables`.
A count is a variable with the standard name `number_of_observations`. Converting all operands beside an output was
rejected, because it would silently move thresholds such as `depth > 200`.

**Cost and limits.** Some queries that were right now need `variables`: `depth > 200` after an output's conversion to
`cm`, and two fractions without a common standard name. If there is no output yet, all operands with convertible,
dimensional units are still converted, as `hypot(u, v)` needs.

**Test.** `test_converted_operands.py`
