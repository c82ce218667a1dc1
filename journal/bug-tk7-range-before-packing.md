# TK7: a floating-point range from before packing removed half of the cells

**Found by.** Independent tester (model), part `clients`.

**Symptom.** Packed heights with the range -700 to 35000 kept 791 of 1,600 cells. With 0 to 50000, the shorts were read
as unsigned.

**Cause.** The fix of [I2](bug-i2-valid-range-type.md) refused a range that the type cannot hold in unpacked units only
if it removed nearly all values.

**Fix.** A floating-point range is refused if it removes over 1% of the values, of which over 16 are distinct; sentinels
and outliers do neither. It then implies no unsigned type, unless it ends where that type does.

**Cost and limits.** Such variables are read once more, unless `--valid-range` is given. A range that removes fewer
values still applies to the stored values, as CF defines.
So does a range of the stored type, which `ncpdq` leaves stale when it repacks: 27,025 of 691,150 OISST cells remain. No
fix was tried for that, since it would read values of every conforming packed file. `--valid-range V=ignore` avoids it.

**Test.** `test_ingest_processed_sources.py -k "before_packing or removes_sentinels"`
