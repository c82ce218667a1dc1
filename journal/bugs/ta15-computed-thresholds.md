# TA15: computed thresholds dropped the packed value at the threshold

**Found by.** Independent tester (model), part `chains`.

**Symptom.** `ice >= where(c, 1, 0.5)` kept 67 cells instead of about 41,230. `floor(ice)` was 0 for a stored 100.

**Cause.** The stored 100 decodes to 0.99999998. The fix of [A28](a28-packed-thresholds.md) moves the constant of a
comparison during planning, and these expressions have no such constant.

**Fix.** Before each discontinuous operation on a packed operand, `ThresholdRounder` finds the nearest threshold: the
other operand, an integer, a half, a multiple of the divisor, or zero. It moves the operand there if A28's
`find_equal_values` considers them equal, so both kinds of threshold follow one rule. Rounding every packed operand to
its decimal value was rejected, because `ice == ice + 0 * rain` would become false.

**Cost and limits.** Results at thresholds change (kernel version 8). These operations get a scalar pass over their
cells, and a comparison of two packed variables no longer runs as a fused chain; the time was not measured. A sum or
difference of two variables, or a remainder, is no packed value: `a - b >= 2` still compares as NumPy does in float64.

**Test.** `test_rounding.py -k "computed_threshold or variable_threshold or discontinuity"`
