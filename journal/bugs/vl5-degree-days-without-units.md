# VL5: degree days of a temperature without units got an offset

**Found by.** Independent tester (model), part `late fixes`, as a lead.

**Symptom.** `max(t - 50, 0)`, converted from degF to K, was 275.37 instead of 20.

**Cause.** `scale_kind.cc` looked for a subtracted threshold only if an operand was known to be a temperature.

**Fix.** It also does so for operands without units, and the conversion then asks for `difference`.

**Cost and limits.** A calibration such as `(raw - 1000) / 100 + 273.15` needs `difference` too.

**Test.** `test_quantity_kinds.py -k degree_days`
