# TK7: a floating-point range from before packing removed half of the cells

**Found by.** Independent tester (model), part `clients`.

**Symptom.** Packed heights with the range -700 to 35000 kept 791 of 1,600 cells. With 0 to 50000, the shorts were read
as unsigned.

**Cause.** The fix of [I2](i2-valid-range-type.md) refused a range that the type cannot hold in unpacked units only
if it removed nearly all values.

**First fix.** A floating-point range is refused if it removes over 1% of the values, of which over 16 are distinct; sentinels
and outliers do neither. So is a range of the stored type if `history` names packing by `ncpdq`, which left 27,025 of
691,150 OISST cells. [VK2](vk2-signedness.md) describes when the range implies an unsigned type.

**Fix.** Replaced by the [source profile](../design/source-profile.md): a range of any type that removes measurements from a sample is a question.

**Test.** `test_ingest_processed_sources.py -k "before_packing or before_repacking or signedness"`
