# TA4: packed values fell into the wrong bin

**Found by.** Independent tester (model), part `chains`.

**Symptom.** With `bins` and `range`, OISST data gave the counts 1672 and 671 instead of 1529 and 814.

**Cause, fix and test.** It was fixed together with [L1](l1-generated-edges.md), whose file has them.
