# VZ2: a temperature derived from a variable without units loses its offset

**Found by.** Independent tester (model), part `last fixes`.

**Symptom.** If `t` has no `units`, `t * 1.01 + bias` (`bias` in K), derived with units K and converted to degC, is 303.5
instead of 30.35. `t - cooling` (both without units) is 299.5 instead of 26.35.

**Cause.** `infer_result_scale_kind` infers a difference: a known difference sets `has_known_kind`, and two operands
without units both count as temperatures.

**Fix.** The result is ambiguous unless it is a difference under both readings of the unknown operands, and some operand
is known to be a temperature or a difference. `convert_units` then asks for `difference`.

**Cost and limits.** A true difference of two variables without units needs `difference` too.

**Test.** `test_converted_operands.py -k keeps_its_offset`
