# VB9: `dataset delete` offers an undo that a full catalog refuses (open)

**Found by.** Independent tester (model), part `restore and status fixes`.

**Symptom.** Beyond [TH1's margin](th1-restores-fill-catalog.md), the command prints that `dataset restore` undoes it,
and that restore is refused.

**Cause.** `cli/discard_confirmation.cc` does not know the catalog's size.

**Fix.** Not tried. Exempting the undo would let a loop of deletions and restores grow the catalog without limit again. The
version listing could report whether a restore fits.

**Cost and limits.** The version stays readable by its number during the retention. The refusal names the remedies.

**Test.** `known_bugs/test_catalog_writes.py -k deletion`, an expected failure.
