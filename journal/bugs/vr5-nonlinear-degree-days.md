# VR5: other forms of degree days without units got an offset

**Found by.** Independent tester (model), part `value and query fixes`.

**Symptom.** `(t - 50) * (t > 50)` and `abs(t - 50)`, converted from degF to degC, were 2.22 instead of 20.

**Cause.** The fix of [VL5](vl5-degree-days-without-units.md) exempted expressions that are not linear in their
operands without units.

**Fix.** The exemption is removed, so the conversion asks for `difference`, as it does with units. That alone would have
made a later `x * 1.8 + 32` a difference, so a function of only ambiguous operands now stays ambiguous, unless their
offsets cancel.

**Cost and limits.** A nonlinear calibration of a variable without units, and a multiple of degree days from an earlier
`derive`, need `difference` for a conversion with an offset. Their `units_metadata` is `temperature: unknown`.

**Test.** `test_quantity_kinds.py -k "degree_days or multiple_of_unclear"`
