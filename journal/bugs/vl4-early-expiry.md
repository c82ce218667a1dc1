# VL4: a half-full catalog ended the files of extended versions at once

**Found by.** Independent tester (model), part `late fixes`. A regression of [VM6](vm6-appends-fill-catalog.md).

**Symptom.** Seconds after an append had merged tail shards, a backup from before it was unreadable, and a running HTTP
stream failed.

**Cause.** The fix of VM6 freed catalog space by expiring the records of extended versions, and with them their files.

**Fix.** Such a record is replaced by a suffix record (`catalog/suffix_records.h`), which names only the header and the
pages that its successor lacks. It expires when the whole record would have. Until then its files are kept, repaired and
moved like any others. Its negated version number makes earlier builds treat it as purged.

Rejected: expiry near the limit, oldest first, still loses the files during a run of appends. A delay in the removal
record would neither repair nor move them, nor keep a tail that shares its generation with whole segments.

**Cost and limits.** A suffix record counts about 12 KB against the catalog's limit. Default nodes therefore accept
about 20,000 appends per `version_retention_seconds`, and then refuse further ones with "the catalog is full".

**Test.** `faults/test_suffix_records.py`
