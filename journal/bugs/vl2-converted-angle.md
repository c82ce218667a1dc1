# VL2: a conversion to percent changed only an angle

**Found by.** Independent tester (model), part `late fixes`.

**Symptom.** With `ice` in `%` already, `where(zenith < 40, ice, 0)` compared the angle in hundredths of a radian.

**Cause, fix and test.** It was fixed together with [VL1](vl1-guessed-operands.md), whose file has them.
