# TA6: a derived count filled cells outside a polygon

**Found by.** Independent tester (model), part `chains`.

**Symptom.** After a `mask` or a second reduction, the result had 361 cells instead of 190.

**Cause, fix and test.** It was fixed together with [TA5](ta5-polygon-after-regrid.md), whose file has them.
