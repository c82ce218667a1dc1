# Corrections, and versions that stay readable

## Problem

In release ab8f75c, a step's segment was its time index divided by the segment length, and each shard states
its time indices. One inserted day would therefore have invalidated every later shard, so ingest refused it.

## Where an inserted step goes

The choice was made by counting files and tasks; only the last option was built.

| Option | Cost of 100 corrections in 2,048 days (32 segments per tile) |
|---|---|
| Reserve an index for every possible day | Needs a regular cadence, and does not help stored datasets |
| An overlay shard per correction | Up to 132 files in place of 32, and as many more seeks |
| Split a full segment in halves | Nearly every segment splits: twice the files and tasks |
| **Rewrite the segment, and let it grow to twice its length before it splits** | 32 files, on the same replica pairs |

An extent states the offset between a version's indices and those in its shards, their segment length, and
their types. `storage/extent_reader.cc` presents each shard to the ordinary reader as a regular dataset, so the
shard format, the read protocol and the path of uncorrected datasets did not change. A segment keeps its position
for ever, because placement follows from it. New segments in the middle or at the start take unused runs.

The client uploads only the changed steps, and the gateway splices them into its own copy of the metadata. A client
therefore cannot alter existing steps by mistake, which three validations used to check. The replicas rewrite a segment
through the query reader. That replaced the merge of tail shards, which copied compressed chunks: compaction now
recompresses, but one loop handles other types, other shard formats, damaged and remote inputs.

`./run bench append --years 1 30 --appends 8`, one run on 8 cores with a load average of 50 to 65. Medians of
9 corrections on a 20 x 20 grid; bytes are those of both replicas.

| One day | 1 year | 30 years |
|---|---|---|
| Replace: time; shards; metadata | 248 ms; 2,288 B; 6 kB | 281 ms; 2,288 B; 9 kB |
| Insert | 229 ms; 2,458 B; 7 kB | 369 ms; 2,458 B; 101 kB |

| Main job, 730 days at 0.25 degrees, 15 alternating runs | After 50 insertions and 50 replacements | Fresh ingest |
|---|---|---|
| Page cache: median (range) | 0.358 s (0.298 to 0.506) | 0.345 s (0.271 to 0.483) |
| Evicted page cache, no disk limit | 0.724 s (0.587 to 1.028) | 0.809 s (0.587 to 1.079) |

The differences are within the noise. An insertion rewrites all later metadata pages, because pages hold absolute
indices. Pages that break at segment positions would avoid that; they were not built, since a real segment is
over 100 times as large as all pages of 30 years.

## Versions that were only extended

| Option | Verdict |
|---|---|
| Keep each record | 11,000 records and their tail shards per 30-year feed, cached on every node |
| List the versions in the metadata pages | Finding a version would need blobs, and the list grows in every loaded dataset |
| Run-length encode the appends in the successor's record | Chosen. A daily feed needs one entry. |

Such a version is its successor truncated to its step count. Its segment boundaries are the same, so its tasks and
the order of summation are too. That does not hold across an insertion, so any correction ends the history. An append
that changes the header keeps its predecessor's record instead.

A tag is stored in the version's record, not the dataset's: the expiry of a record and its tagging then conflict on one key.

## Cursors of a version that became a prefix

The computation id included the generation of the last extent, because after a catalog restore a version number can
denote other data. Once the version's own record had expired and its tail was compacted, that generation was the
compaction's, and the cursor was refused although the version was readable.

| Identity of a version | Objection |
|---|---|
| Uuid and number only | A cursor would mix the data of two catalog histories. |
| With the catalog epoch | A restore would end the cursors of the versions that it kept. |
| A generation for each append in the version's record | Every node holds every record, which would grow without a bound. |
| **A `VersionStamp` for each change in its last time page** | About 10 stored bytes for each append |

A prefix keeps the stamps up to its own. Pages without stamps are valid, so stored data need no migration. The plan
cache and the job id on the workers still include the last generation: a cached plan names tail files that are deleted.

## Removal over HTTP

The CLI removes steps through the binary ingest protocol. A rewrite can outlast any request timeout, so
`POST /v1/datasets/D/remove-steps` opens or joins the attempt, polls its commit once, and answers 202 while it runs.
Separate requests to open and to poll would save planning the attempt for each poll, but `curl` would need a script
even for a small removal.

## Found while testing

- An uploaded shard can serve as a segment only if it holds no steps of another segment.
- With `--part`, a node may have to rewrite a segment whose upload belongs to other nodes and has not arrived. That
  counts as a missing shard, not as a failure.
- Scrubbing covered only latest versions, and a removal record could name files of an older tagged version.
- In the simulation, a tagged version was lost after an older backup, without the tag, had been restored and garbage
  collection resumed. A restored version has the same limit, so the simulation omits that fault after either write.
- Unsigned bytes that ab8f75c stored as signed cannot be corrected from their metadata: it dropped a `missing_value`
  above 127, which would become a valid value.
