# U20: the first listings after a start exceeded the budget

**Found by.** Independent tester (model), part `suspects`.

**Symptom.** 110 concurrent `GET /v1/datasets` of 500 KB took a gateway of 64 MiB to 70 to 196 MiB.

**Cause.** The router reserved for a route's largest response so far, which is none at first and outdated after the
catalog has grown.

**Fix.** The lists of datasets, versions, users, filters and replicas reserve from the size of their records.
Serializing a route until its first response was rejected, because that response may be an error or a short list.

**Cost and limits.** Job lists, metrics and node status still rely on the router's estimate.

**Test.** `test_catalog_and_metadata_memory.py::test_first_listings_stay_within_memory`
