# VR1: `convert_units` silently omitted an operand without units

**Found by.** Independent tester (model), part `value and query fixes`.

**Symptom.** After a conversion to `%`, `observed - ice` was -49 instead of 50 if `observed` had no `units`. The same
held for a derived operand, and in the filter `difference`.

**Cause.** `check_omitted_operands` took absent units as evidence that an operand is not meant.

**Fix.** The query is refused, and asks for `variables`, if later filters read both a converted variable and a variable
without units that is no flag or count. Tracing which variable an operand was derived from was rejected as a further
guess.

**Cost and limits.** Some correct queries now need `variables`, such as `where(cloud < 0.5, sst, 0)` if `cloud` has no
units or is a condition derived before the conversion. A mask that reads only `cloud` does not, unless another later
filter reads a converted variable ([VZ1](vz1-separate-masks.md)).

**Test.** `test_converted_operands.py -k without_units`
