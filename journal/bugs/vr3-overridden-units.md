# VR3: `from` omitted an operand with the same wrong units

**Found by.** Independent tester (model), part `value and query fixes`.

**Symptom.** Two variables held kelvins but were labelled degC. After a conversion of `sst` from K, `sst - air` was
-271.15 instead of 2. The filter `difference` and second datasets had the same fault.

**Cause.** The checks trusted the operand's attribute `units`, although `from` contradicts the same attribute of the
converted variable.

**Fix.** Such units count as unknown, so that the rule of [VR1](vr1-operand-without-units.md) applies.

**Cost and limits.** The query needs `variables` even if only one of the two labels is wrong.

**Test.** `test_converted_operands.py -k overridden_units`
