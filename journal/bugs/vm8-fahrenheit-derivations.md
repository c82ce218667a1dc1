# VM8: derivations in degF had the wrong kind

**Found by.** Independent tester (model), part `value and memory fixes`.

**Symptom.** `(tmax + tmin) / 2` without `units` was refused by `convert_units` with `from: degF`. The degree days
`max(tmax - 50, 0) * 5 / 9` got the offset of a temperature.

**Cause.** `scale_kind.cc` assumed degC for absent units, and let a formula for degF subtract any constant.

**Fix.** Absent units of the result or the operand may be K, degC or degF. Each change of scale lists the constants that
it may subtract.

**Cost and limits.** A formula that subtracts another constant needs `difference`. A threshold at the freezing point
cannot be distinguished from a change of scale.

**Test.** `test_quantity_kinds.py -k without_units`
