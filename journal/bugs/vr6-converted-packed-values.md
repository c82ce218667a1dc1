# VR6: equal packed values differed after a conversion or a remainder

**Found by.** Independent tester (model), part `value and query fixes`.

**Symptom.** After a conversion to knots, `wind >= gust` was false for equal values with the scales 0.01 and 0.1. `(ice
* 100) % 10 == 5` was never true.

**Cause.** `ThresholdRounder` sought the common decimal only in the converted units, and moved a dividend only to
multiples of the divisor.

**Fix.** It also seeks the decimal in each operand's decoded units, and moves the dividend of `%` to an integer that it
equals.

**Cost and limits.** These results change (kernel version 8). `ice % 0.1 == 0.05` is still false, as `0.15 % 0.1 ==
0.05` is in float64; it has an expected failure.

**Test.** `test_rounding.py -k "after_conversion or discontinuity or remainder"`
