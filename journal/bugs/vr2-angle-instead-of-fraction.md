# VR2: an angle or count was converted instead of a fraction without units

**Found by.** Independent tester (model), part `value and query fixes`.

**Symptom.** After a conversion to `%`, `where(zenith < 40, ice, 0)` was 0 instead of 50.

**Cause.** The angle was the only convertible operand, and the fraction was silently omitted.

**Fix.** That of [VR1](vr1-operand-without-units.md).

**Cost and limits.** Those of VR1.

**Test.** `test_converted_operands.py -k instead_of_fraction`
