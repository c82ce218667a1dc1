# L3: zero counts outside a polygon entered gradients and means

**Found by.** A review (model) of the fixes for A21, A28 and A30.

**Symptom.** After `polygon`, a constant count had a gradient at the border. The spatial mean of the count of a
`correlation` was too small.

**Cause.** The rule of A21 omitted `gradient` as a filter that combines cells, and `correlation` as one that gives
counts.

**Fix.** Both are included. `points` does not interpolate, so it keeps the documented count of 0 outside the polygon.

**Cost and limits.** Such results change (kernel version 7).

**Test.** `test_spatial_chains.py -k count_outside`
