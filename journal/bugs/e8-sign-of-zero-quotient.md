# E8: `//` gave a zero of the wrong sign

**Found by.** Independent tester (model), part `engine`.

**How it showed.** `atan2(-1.0 // -2.0, -1)` was -pi.

**Cause.** The quotient was +0 divided by the divisor.

**Fix.** It takes the sign of the true quotient.

**Cost.** None.

**Test.** `tests/test_arithmetic_limits.py::test_zero_quotient_has_sign_of_division`.
