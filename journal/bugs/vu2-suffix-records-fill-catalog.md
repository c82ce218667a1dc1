# VU2: appends fill a nearly full catalog

**Found by.** Independent tester (model), part `user and catalog fixes`.

**Symptom.** Appends and `user add` fail with "the catalog is full". On nodes of 64 MiB, append 61 failed beside 53 large
datasets, and append 239 beside 50. No data is lost, and the space returns when the superseded versions expire.

**Cause.** Since the fix of [VL4](vl4-early-expiry.md), each append keeps a suffix record of about 12 KB for
`version_retention_seconds`. This brings back a part of [VM6](vm6-appends-fill-catalog.md).

**Fix.** None. It is the accepted cost of VL4's fix, without which backups became unreadable. Combining a dataset's
suffix records was not tried.

**Cost and limits.** Default nodes accept about 20,000 appends per retention period, and fewer beside a large catalog.

**Test.** The expected failure `known_bugs/test_appends_fill_catalog.py`
