# Differential fuzzing after the fixes

The independent testers (models) wrote these fuzzers, which are not in the repository. Each ran for one to five minutes
on new seeds, against a cluster on one machine. Their exclusions of E1, E2, E7 and of a second `regrid` in a box were
removed. Kernel version 6 precedes the fixes of L1 to L10 and I13; only the last chain run includes those of TA1 to TA11.

| Part and fuzzer | Kernel version | Seeds | Comparisons | Differences |
|---|---|---|---|---|
| `analysis`, chains | 7 | 72000 to 72007 | 467 | None |
| `analysis`, chains | 7 | 72008 to 72026 | 1,111 | One in the longitude convention of a polygon that starts at 179.999999999995, which the model takes for 180 |
| `analysis`, expressions | 6 | 73000 | 1,500 | None |
| `engine`, main job | 7 | 76000 to 76010 | 330 with NumPy, 660 of bytes | None |
| `engine`, geometry | 7 | 71000 to 71041 | 1,584 | Three where the model interpolates across the 50 degrees between the ends of a dataset of one or two cells. One within the documented noise of `min_valid_fraction`. |
| `engine`, expressions | 7 | 77000 | 8,962 | Four where a packed 0 equals -1e-300 (A28). One where an overflowing int64 expression gives the fill value; see below. |
| `engine`, codec | 7 | 78000 to 78058 | 486 arrays, 1,350 queries | None. Five sources were refused as E2 describes. |
| `engine`, sharing | 7 | 79000 to 79005 | 1,728 | None |
| `sources` | 6 | 74000 to 74149 | 150 | Three refusals (I13), which load after its fix |
| `clients` | 6, then 7 | 75000 to 75015 | About 1,700 after the fix | [L10](../bugs/l10-lazy-coordinates.md). One empty selection raises inside Dask. |

With the testers' original models, 34 of 994 chains differed, and many regrids. The models were changed to the present
manual: longitudes wrap at a seam, a crop keeps the target's convention (A30), a polygon is repeated (A21), and a stride
keeps the first step of the box (A15). They now skip two cases instead of modelling them: areas of cells beyond the box
(A6), and counts that are combined after a polygon. `tests/test_spatial_chains.py` covers both.

A derived int64 that equalled its fill value read as missing ([L11](../bugs/l11-derived-fill-value.md)).
