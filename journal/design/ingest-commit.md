# Committing a version

## Problem

An acknowledgement must mean two durable replicas of every shard, although the client, the gateway
or a storage node can fail at any point and many hosts may upload.

## Choice

The first plan had clients report their uploads and request a map change when a node fails. A client
has already discarded the shards that it sent to the failed node, so a server-side copy was needed
anyway. The commit therefore trusts no client: each storage node derives its expected shards from the
attempt's record and copies what it lacks. Writing around a node, multi-host ingest, resumption and
the second replica of `generate` are all that one step. Gateways poll it and keep no state.

Small appends on four storage nodes with one fault injected at a random moment, three runs each:

| Fault | Time of the append |
|---|---|
| Storage node killed, or restarted with an empty disk | 0.5 to 0.6 s |
| Storage node's outgoing packets dropped | 5.2 to 8.5 s |
| Storage node paused | 10.2 to 15.2 s |
| etcd member killed | 0.2 to 0.7 s |

A paused node costs the timeouts of upload and commit in sequence, once; later ingests find it
excluded. `generate` took 5.7 s with a link between two storage nodes cut, and 8.5 s with a storage
node cut off from etcd.

The first version excluded any node that could not reach a peer. With unreadable metadata that would
have excluded one node after another, so at most one live node is excluded for this reason.

## Compaction inside the commit

Background compaction would create versions that nobody requested and would conflict with the next
append. Compacting in the append that fills the segment writes each appended byte twice and needs no
further state. The cost is that one append in 64 rewrites 64 time steps.

## Metadata in pages

One blob per version would be rewritten whole by each append. With pages of 512 steps an append
writes one blob of under 32 KiB, and a 30-year version record is under 2 KiB. At first, client and
gateway exchanged the whole time axis, so the cost was not constant. Median of nine one-day appends
on a 20 x 20 grid, including process start:

| Existing time steps | Time |
|---|---|
| 365 | 86 ms |
| 10,950 | 109 ms |
| 109,500 | 254 ms |

That was taken as negligible, but the cause was wider than the exchange. For every append, each storage
node fetched all pages, one request after another, read and hashed its own ones again, and listed the
directories of every extent. On 400 nodes that is 9,000 blob requests for one day of a 30-year archive.

| Option | Outcome |
|---|---|
| Cache parsed pages on each node | Not built: the first append after a restart or an eviction still pays, and so does the client |
| Send only the new steps, and let the gateway merge them | Not built: the client needs recent steps to recognize a repeated append, and the storage nodes still load everything |
| Make each page a possible first page, and load a suffix everywhere | Chosen. A page repeats the packings and the extent of the step before it. |

Pages of older releases lack that state. The first append to such a dataset loads and rewrites them all;
that was tried on a cluster that the old binary had filled. The first build gave appended packings time
indices relative to the suffix. The gateway's new check that an append keeps the existing packings
refused it; without that check, old steps would have decoded wrongly.

`./run bench append`, one run of each binary, medians of 64 appends taken in turn, on 8 cores with a load
average of 40. CPU time is the mean of client, nodes and etcd. The suffix and the removal of the directory
listing were measured only together.

| Years | Before | After | CPU before | CPU after |
|---|---|---|---|---|
| 1 | 315 ms | 322 ms | 184 ms | 205 ms |
| 30 | 361 ms | 325 ms | 215 ms | 209 ms |
| 300 | 745 ms | 328 ms | 450 ms | 231 ms |

A second run of the new binary gave 276, 284 and 297 ms, with 155, 157 and 185 ms of CPU time.
The remainder was not profiled. What is known to grow is the version record, by 66 bytes per 512 steps, and garbage collection in the
background, which loads each new version whole.

## Refusing to discard data

Two guards ran in the client: `ingest` compared axes and variables, and `generate` recognized its own
data by a `source` attribute, which any file may carry. Neither covered HTTP callers. The ingest guard
also read the dataset before scanning the files, so an append during the scan was silently replaced.

The gateway now applies one rule to the snapshot from which it takes the version number, and the version
record states whether the nodes generated it. The commit transaction does not repeat the comparison,
which needs blobs: it requires that version to be still the last, and versions are immutable. Datasets
generated by older releases count as ingested.

## Generation

Four storage nodes with one worker thread each, on one busy 8-core machine and one disk:

| Dataset | Time | CPU time, user and system |
|---|---|---|
| 1.6 GB in 30 segments | 3.9 s | 9 s and 2 s |
| 312,500 segments of 1.7 KB (1.25 million files) | 107 s | 43 s and 172 s |

Tiny segments are limited by the file system. About 15% of the profile spins on a kernel mutex,
probably the one that serializes renames between directories of one file system.
