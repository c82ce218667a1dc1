# TA5: the repeated polygon removed border cells, or missed counts (with TA6)

**Found by.** Independent tester (model), part `chains`.

**Symptom.** After a coarser `regrid`, a count made a small polygon fail, and derived values were missing at the border.
After a `mask` or a second reduction, a `derive` of a count filled the outside again.

**Cause.** The fix of A21 used the new cell centres, and recognized a count by its type.

**Fix.** After conservative regrids, a cell is inside if it overlaps an inside cell. A count is recognized by its name.
An expression is not masked if another operand is missing outside anyway. A second tester found that the name also
matched a stored `obs_count`, whose derivations lost border cells, so it applies only after a filter that computes a count.

**Cost and limits.** Such results change (kernel version 7). After other methods, `min_valid_fraction` or a spatial
`stride`, the centres still decide.

**Test.** `test_spatial_chains.py -k "count_after_regrid or processed_count or stored_count"`
