# Detached jobs: a design that is not built yet

- **Record.** `jobs/USER/JOB` in etcd, outside the cached prefix: query, user id, pinned versions, computation id, PartitionLayout,
  ingest attempt and generation, state, expiry. It is a GC root for its inputs and part of backups. `POST /v1/jobs` plans
  (RequestPlanner, memory check, quota), writes the record conditionally, and only then answers.
- **Owner.** `find_responsible_gateway(membership, key)` claims it. It replaces the client: a `JobClient` whose reservation comes from the
  `request` pool and whose `is_connected()` is "the record is live". It calls `run_job` with `connection_count`, so it holds the slot and the lease.
  Two owners only waste work.
- **Partitions.** The owner drives `PartitionTable` (move it from src/client/query to src/job; it has no I/O) and asks other gateways by RPC
  to `run_job` one partition each. Nothing passes through the owner.
- **Sink.** `ShardSink : ResultSink` assembles frames into shards of an ingest attempt (move ShardAssembler, SpillBuffer and ShardUploader out of
  src/client/ingest first). Choose the output's segment grid so that no segment spans two partitions, or partition edges at output segment edges.
- **Cursor.** Built from the attempt's listing of finished segments: a result segment is complete if all output segments that it touches exist.
  It has no partial segments, so the sink must drop repeated frames itself.
- **Unreadable segments** fail one partition only; the owner retries it with backoff, and stores the segment list in the record.
- **`job wait`** polls `collect_jobs`; **`job fetch`** is a plain query on the hidden result dataset, so it resumes and is partitioned already.
  It needs the original description (attributes, axes such as `month`), stored as a blob.
- **Open:** datasets with axes other than time, level, lat and lon; quotas; expiry after 7 days.
