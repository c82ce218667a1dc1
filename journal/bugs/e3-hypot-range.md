# E3: `hypot` overflowed and underflowed

**Found by.** Independent tester (model), part `engine`.

**How it showed.** `hypot(3e160, 4e160)` was missing.

**Cause.** It squared its operands unscaled.

**Fix.** Extreme operands are scaled by a power of two. `std::hypot` was rejected, since its bits depend on the C
library.

**Cost.** A division for each cell. Not measured.

**Test.** `tests/test_arithmetic_limits.py::test_hypot_has_full_range`.
