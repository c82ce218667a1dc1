# VU2: appends fill a nearly full catalog

**Found by.** Independent tester (model), part `user and catalog fixes`.

**Symptom.** Appends and `user add` fail with "the catalog is full". On nodes of 64 MiB, append 61 failed beside 53 large
datasets, and append 239 beside 50. No data is lost, and the space returns when the superseded versions expire.

**Cause.** Since the fix of [VL4](vl4-early-expiry.md), each append keeps a suffix record of about 12 KB for
`version_retention_seconds`. This brings back a part of [VM6](vm6-appends-fill-catalog.md).

**Fix.** The 12 KB were the estimate for parsed copies of each record. Records now stay compressed, so a suffix record counts
about 150 bytes, and appends have a limit of their own, above that of other writes
([catalog-memory.md](../design/catalog-memory.md)). Combining or thinning the records was rejected, since a backup may name any of them.

**Cost and limits.** Calculated for default nodes: about 25,000 appends per retention period beside a full catalog, and 150,000
beside an empty one. In a nearly full catalog, their records can still keep other writes out until they expire.

**Test.** `tests/catalog/test_appends_fill_catalog.py`
