# S4: dataset metadata was loaded before any reservation

**Found by.** Independent tester (model), part `stress`.

**Symptom.** Concurrent requests for 50 versions with 745,000 steps took a gateway of 512 MiB to 1,084 MiB. Concurrent
corrections had the same effect.

**Cause.** Handlers loaded a dataset to compute their reservation, and held it while they waited. The opening of an
ingest reserved only its request body.

**Fix.** `load_reserved_version` reserves an estimate from the version's shape, loads, and corrects the reservation. It
drops the dataset before any wait. The dataset routes, OPeNDAP and `remove-steps` use it. Openings of ingests queue for
their own budget, 1/32 of the node's memory, because they wait for etcd and storage nodes and must not hold the
`request` pool meanwhile.

**Cost and limits.** Fewer such requests run at once. A dataset that exceeds one of these budgets is still loaded,
alone: refusing it would make stored data unreadable. A purge needs no reservation: no version of its dataset remains,
so it loads none. Twelve concurrent purges of datasets with 100,000 steps added 3 MiB to a gateway.

**Test.** `test_catalog_and_metadata_memory.py::test_dataset_metadata_stays_within_memory` and
`test_concurrent_corrections_stay_within_memory`
