# TA10: a second regrid depended on the longitude convention

**Found by.** Independent tester (model), part `chains`.

**Symptom.** The equal boxes [345, 357] and [-15, -3] gave the means -8.96 and -9.66.

**Cause, fix and test.** It was fixed together with [L2](l2-second-regrid.md), whose file has them.
