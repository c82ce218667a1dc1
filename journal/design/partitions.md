# Partitions

## Problem

On 400 machines, the brief's query reached 51% in 181 s, where the hardware allows 34 s for all of it. Its 18 GB passed through
one TCP connection of 60 MB/s, while eight gateways together sent one client 538 MB/s. Behind that limit stood one coordinator thread.

## Choices

Only the chosen design was built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Who assigns work | The client, from a list of up to 128 fixed partitions. It owns the cursor, so exactly-once delivery needs no new mechanism. | One partition per connection: a slow one sets the time, and splitting it later changes the ids under which nodes keep partials. A table on the first gateway: it needs the client's cursor at every failure. |
| Sizes | They fall linearly, as in trapezoid self-scheduling | Equal sizes leave half a partition as the mean tail |
| The slot | The first connection holds it and carries no buffers. It renews a lease of 5 s on all gateways. | Admitting each partition: the job would lose its slot between two. No proof of a slot: a client could bypass its user's limits. |
| The cursor | Ranges of ranks, in the order of delivery | Ranges of row-major ids: one per time tile and connection, which is 160,000 for daily results over 28 years |
| Small results of large scans | Four equal partitions that run at once | Many partitions in turn: a job could not join a shared scan of a tile that it has not started |
| Python | One process per connection, which passes batches of 1 MiB through shared memory | Threads, which lost in large-results.md |

A client that ends and restarts jobs can exceed its user's limit with the remaining 5 s of their leases, within its half of the spare slots.

## What was wrong at first

- **The rate was measured in bytes of values.** The first partitions are Antarctica, which compresses to almost nothing, so the first sample was the highest.
  With a link of 108 MB/s and connections of 12, three of six runs stopped at 8 connections. Rates are now compared in transferred bytes.
- **A connection was judged after 2 s.** At a load of 150 on 32 cores, partitions that only waited for their tasks' turn were moved, up to five times in one job.
  It must now also be three times as old as the mean completed one. In the model below, that raised the time with an almost silent gateway from 36.1 to 41.2 s.

## Model

`partition_table_test.cc` runs the client's decisions against a fluid model: 18 GB, 60 MB/s per connection, 538 MB/s in all, eight gateways, and 0.5 s from a
request to its first buffer. The limit is 33.5 s, and one connection would need 300 s.

| Case | Seconds |
|---|---|
| No fault | 35.0 |
| A gateway is lost at 70% | 35.1 |
| One gateway is 1,000 times slower | 41.2 |
| Each gateway has one free slot | 46.6 |

## Not built

- A result with one spatial tile has no partitions, so a long series of a small region still uses one connection and one coordinator.
- A partition's coordinator skips the segments of the others one by one.
- Each gateway judges the client's link by its own share. A client that is slow for another reason, below about 100 MB/s per gateway, thus gets compression, which costs it more.
