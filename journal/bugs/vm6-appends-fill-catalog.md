# VM6: consecutive appends filled the catalog

**Found by.** Independent tester (model), part `memory and value fixes`.

**Symptom.** On default nodes, append 115 of one day to a dataset of 745,000 steps failed with "the catalog is full".

**Cause.** Each append keeps the previous record, with all its blob ids, for a day. They counted against the limit of
[U14](u14-catalog-size.md).

**Fix.** Once the catalog is half full, the records of extended versions are shortened to their last pages. The
versions stay readable. The first fix expired those records, which caused [VL4](vl4-early-expiry.md).

**Cost and limits.** Their commit times become unknown sooner. The shortened records can still fill the catalog
([VU2](vu2-suffix-records-fill-catalog.md)).

**Test.** `tests/test_catalog_and_metadata_memory.py -k consecutive_appends`
