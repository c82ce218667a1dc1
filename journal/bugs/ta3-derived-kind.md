# TA3: a derived variable was converted with the wrong offset

**Found by.** Independent tester (model), part `chains`.

**Symptom.** `sst_bias_adj = sst - sses_bias` became 290 degC, and degree days about -272 degC. A copy of a sum got one
offset.

**Cause.** A name overrode the derivation, and every linear expression that is no difference counted as a temperature.

**Fix.** The kind is ambiguous if the name contradicts the derivation, if the result does not rise with its
temperatures, if a constant of at least 4 other than the zero point of its units is subtracted, or if an operand is a
sum.

**Cost and limits.** Converting these needs `difference`, and their `units_metadata` is `temperature: unknown`. Degree
days above a base below 4 degC look like a correction.

**Test.** `test_quantity_kinds.py -k "clear_kind or copy_of_sum"`
