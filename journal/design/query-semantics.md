# Intended values in queries

The pitfalls P21 to P29 and P41 to P47 each gave a wrong number without a message.
`tests/test_query_pitfalls.py` has them. Every correction is made at planning, so stored datasets
need no migration.

## Missing operands

| Option | Result |
|---|---|
| Load missing cells as NaN | No NaN exists for integer operands, which bit operators need. |
| Compile a second program for validity | `where` repeats its condition, so the size doubles with each level of nesting. |
| A validity bitmap per stack slot (chosen) | One word per 64 cells and instruction. Masks made only of packed tests, as in the main job, skip it. |

A variable now constrains the reader only if the condition implies that it is valid. That exposed a
trap: the bit-plane path assumed that every earlier use of a variable had left a constraint. After
`not level == 3`, a second mask `level >= 2` would have withheld the values from the first.

In `derive`, three-valued logic for `and` would keep exactly the false cases of a missing operand and
bias frequencies. It therefore applies only where the expression uses `isnan`.

Failure: the first version had the opcode for `isnan(variable)` but no case for it in the evaluator.
It unpacked values into a bitmap's slot, and the P24 test ended both compute nodes.

## Areas after a regrid (P44)

Refusing every `sum` after a regrid also refuses the usual check of conservation on a complete field.
Refusing only after a mask leaves coasts and box edges inflated. So the regrid adds a coverage column
when a later integral needs it, and the extent is that of the source, 2.48 million km2 instead of
4.42. Coverage has no single meaning after a time reduction, so that chain is refused if it masks first.

## Absent steps (P26)

The spacing comes from the dataset's whole axis: a box with 1 and 30 June looks monthly. The smallest
distance is no good spacing either, since an 8-day product has a distance of 5 days at each year's
end. The median comes first, and a tenth of the distances may be outliers.

## Steps with bounds (P29)

Selecting only by midpoint would break the xarray backend, which reads by coordinate. A pair of exact
coordinates with a time of day therefore still selects by coordinate.

## Heatwaves under cloud (P45)

Interpolating would report days that nobody observed, and counting cloudy days towards the duration
would make a heatwave of two warm days. Missing days are skipped instead. The limit of 20 days is a
judgement: it exceeds ordinary cloudy spells and is below an ice season.

## Not solved

Valid fractions keep their tolerance of 1e-9. On a float32 grid, a cell whose fraction equals a
threshold below 1 can fall on either side.
