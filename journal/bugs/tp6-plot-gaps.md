# TP6: a plot had values where there are no cells

**Found by.** Independent tester (model), part `python`.

**Symptom.** Gaps in longitude or time had the colours of the cells beside them.

**Cause.** A pixel without a cell centre got the nearest cell, however far.

**Fix.** A plot axis lists its gaps, which are grey. They follow from the definitions of the filters:
`is_adjacent_to_next` for bounds, and `Cadence` for steps. Bounds alone would have made strided or briefly observed
steps thin stripes.

**Cost and limits.** Levels and irregular series have no gaps. A line plot connects consecutive cells.

**Test.** `test_outputs.py -k gap`
