# SP3: an append unpacked its steps beside stored ones that were not

**Found by.** An independent tester (model), before the release of 0.3.0.

**Symptom.** 0.2.0 ignored `Slope` and `scales`, and stored 0 to 4000. After the upgrade, the same daily command appended 0 to 40.

**Cause.** The new convention applied to appends, and packings may differ between steps.

**Fix.** Such a dataset still has the attribute, and no packing in its last step. An append that would apply the attribute asks for
`--replace`, or for its removal.

**Test.** `SourceLinterTest.AsksBeforeItUnpacksNewStepsBesideStoredOnesThatWereNot`, and a dataset of 0.2.0 with each attribute
