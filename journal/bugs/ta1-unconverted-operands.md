# TA1: `convert_units` skipped variables that are no outputs (with TA2)

**Found by.** Independent tester (model), part `chains`.

**Symptom.** With only the derived variable in `variables`, `sst - model:sst` was 273.15 for equal datasets, and `sst >
28` compared kelvins. The fix of A26 caused the first.

**Cause.** The default had the outputs and the variables of second datasets, and could be empty.

**Fix.** If the stream has no output yet, the default is its convertible variables. A variable is converted with its
counterpart in a second dataset. A conversion is refused if it selects nothing, or would convert only one side of a
comparison.

**Cost and limits.** Such results change (kernel version 7). Of several operands with an offset, each needs a
temperature's standard name, or `variables` (VQ1). Beside an output, another convertible operand needs `variables`
([VL1](vl1-guessed-operands.md)).

**Test.** `test_quantity_kinds.py -k "no_bias or operands"`
