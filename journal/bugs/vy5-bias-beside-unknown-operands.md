# VY5: `t * gain + bias` loses its offset if `t` has no units (open)

**Found by.** Independent tester (model), part `final commits`.

**Cause.** One known difference makes the result a difference, as it should for `anomaly * weight`.

**Fix.** The fixes of VZ2 and VY1 miss it. Refusing every operand of unknown kind was not tried.

**Test.** Expected to fail: `test_converted_operands.py -k beside_a_bias`
