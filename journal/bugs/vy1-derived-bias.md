# VY1: a temperature less a derived bias lost its offset

**Found by.** Independent tester (model), part `final commits`.

**Cause.** After the fix of VZ2, the ambiguous bias counted as a temperature.

**Fix.** A result is ambiguous if no operand has a known kind.

**Test.** `test_converted_operands.py -k less_a_bias`
