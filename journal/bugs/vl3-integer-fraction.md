# VL3: a conversion to percent omitted an integer fraction

**Found by.** Independent tester (model), part `late fixes`.

**Symptom.** `observed - ice` was -49 instead of 50.

**Cause, fix and test.** It was fixed together with [VL1](vl1-guessed-operands.md), whose file has them.
