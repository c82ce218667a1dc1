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
writes one blob of under 32 KiB, and a 30-year version record is under 2 KiB. Client and gateway
still exchange the whole time axis, so the cost is not quite constant. Median of nine one-day appends
on a 20 x 20 grid, including process start:

| Existing time steps | Time |
|---|---|
| 365 | 86 ms |
| 10,950 | 109 ms |
| 109,500 | 254 ms |

That is negligible beside a real day's data, so there is no incremental protocol.

## Generation

Four storage nodes with one worker thread each, on one busy 8-core machine and one disk:

| Dataset | Time | CPU time, user and system |
|---|---|---|
| 1.6 GB in 30 segments | 3.9 s | 9 s and 2 s |
| 312,500 segments of 1.7 KB (1.25 million files) | 107 s | 43 s and 172 s |

Tiny segments are limited by the file system. About 15% of the profile spins on a kernel mutex,
probably the one that serializes renames between directories of one file system.
