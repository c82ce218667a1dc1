# VR6: equal packed values differed after a conversion or a remainder

**Found by.** Independent tester (model), part `value and query fixes`.

**Symptom.** After a conversion to knots, `wind >= gust` was false for equal values with the scales 0.01 and 0.1. `(ice
* 100) % 10 == 5` was never true.

**Cause.** `ThresholdRounder` sought the common decimal only in the converted units, and moved a dividend only to
multiples of the divisor.

**Fix.** It also seeks the decimal in each operand's decoded units, and moves the dividend of `%` to an integer that it
equals.

A comparison with a constant passes that constant to the `%` before it, which returns it exactly where the dividend
equals a multiple of the divisor plus the constant. So `ice % 0.1 == 0.05` holds, unlike `0.15 % 0.1 == 0.05` in float64.

**Cost and limits.** These results change (kernel versions 8 and 9). A remainder that `derive` outputs keeps its float64
value.

**Test.** `test_rounding.py -k "after_conversion or discontinuity or remainder"`
