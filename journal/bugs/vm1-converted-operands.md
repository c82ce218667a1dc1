# VM1: `convert_units` chose the wrong operands (with VM2 to VM4)

**Found by.** Independent tester (model), part `value and memory fixes`.

**Symptom.** With only derived outputs, `sst - air` was -271.15 instead of 2 for an integer `air` (VM1). `from: K`
subtracted 273.15 from a wind speed (VM2), and from one side of `sst - model:sst` (VM3). A conversion to `%` changed
salinities and angles (VM4).

**Cause.** The default that the fix of [TA1](ta1-unconverted-operands.md) added omitted integers, applied `from` to
all operands of the first dataset only, and took all dimensionless units for one quantity.

**Fix.** The default includes integers, except flags and counts. With `from` or a dimensionless target, several operands
must state the same units. A second dataset's counterpart of a converted variable must be converted too. Otherwise the
query is refused and asks for `variables`. Skipping operands with inconvertible units was tried and rejected: `from: mm
s-1` is meant for precipitation in `kg m-2 s-1`, not for the wind beside it.

**Cost and limits.** Such queries need `variables`, also if a second dataset without units already has the target units.
Unrelated operands with the same units are all converted, as documented.

**Test.** `test_quantity_kinds.py -k "operand or one_side"`
