# W14: ingest exceeded `--memory` for time series chunks

**Found by.** Independent tester (model), part `writes`.

**Symptom.** A source in chunks of 365 x 1 x 1 took 459 MiB with `--memory 256MiB`.

**Cause.** `ShardAssembler` kept 64 bytes per source chunk and incomplete shard on the heap.

**Fix.** It stores these records in the spill pool, in batches of 128, and keeps only each batch's bounding box. Merging
adjacent records was rejected, because readers deliver them in any order.

**Cost and limits.** The bounding boxes take under 1 byte per record.

**Test.** `test_ingest_memory.py::test_time_series_chunks_stay_within_memory`
