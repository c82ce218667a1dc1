# One owner per disk

## Problem

A node checked its disks only at the start. With `harness/disk_faults.py`, the first release stayed
`healthy` with an emptied disk, failed every ingest on a disk with EIO, and hung on a blocked one.

## Why small queries hung on a blocked disk

The defect report blamed the dispatcher, because the stuck queries had no hedge. That guess was wrong.
The experiment ran 90 small queries on 3 storage and 2 compute nodes of the first release:

| Fault on one node | Unfinished after 12 s | Slowest finished |
|---|---|---|
| Only `pread` blocks | 0 | 2.5 s |
| `stat` and `open` block too | 13, all of them chains that may reduce on storage nodes | 2.5 s |

So tasks are hedged well. But `stat` and `open` ran with the CPU permit held, and a few stuck tasks took
all permits of the node. A small query combines on the first replica of its first task, and merges and
finalizations are never hedged, because they need no disk. They waited for a permit forever. The node's
status hung as well: it called `statvfs`, also on the event loop.

## Options

| Option | Verdict |
|---|---|
| I/O on the caller's thread, with a watchdog | Not built. A stuck caller keeps its slot, memory and thread, and every pool would need its own limit per disk. |
| `io_uring` with cancellation | Not built. A request that has reached the device cannot be cancelled, so its buffer must be given up anyway. |
| Requests on the disk's own threads, which own their buffers | Chosen. A caller can always leave. It costs a thread switch and a copy for each write and each uncached read. |

Cached paths and bytes stay on the caller's thread through `RESOLVE_CACHED` and `RWF_NOWAIT`. File systems
without the latter, other than tmpfs, pay the switch for every read. As a second defence, a thread that
ignores a request to yield for 1 s loses its CPU permit.

Every request passes `RequestQueue::submit_request()`, and every uncached read of file contents comes from
`DiskFile::read_at()`. An I/O scheduler replaces the order of that queue.

## Busy or failed

Latency cannot tell them apart, since 40 queries on a hard disk wait for seconds. The owner counts
completions per time with a running request: a saturated hard disk makes about 100 per second, and the limit
is 2. Time is counted in the monitor's ticks, so a paused process accuses no disk. While the node syncs, one
completion per window is enough. Reads and writes have separate threads and verdicts, because a journal
commit can stall writes for seconds. These limits are reasoned, not measured on failing hardware.

A wrong first version counted probes as progress while stuck reads held every thread, so only the 30 s
timeout of a single request fired. A unit test that took 30 s showed it.

Known gaps: a disk that adds a long delay to each of many parallel requests looks busy until its load falls,
and hedging covers it meanwhile.

A fault that spares the label and the probe file made the disk alternate between failed and healthy every 2 s,
so its replicas never moved. Each failure that no probe notices now makes the next one last four times as long.

## One epoch instead of notifications

Each failure, recovery or lost file increases the disks' epoch. The replica check, the report, readiness,
copies, commit jobs and the garbage collector each remember the epoch at which they began, and are void at
another one. An event cannot be missed that way.

## Write errors

`syncfs` on a descriptor that was opened after the writes misses an error that another sync has seen. One
shared descriptor per disk would need all syncs serialized. Instead, a batch keeps the descriptors with which
it wrote its first 32 files, and syncs through them.

## Unrepairable shards

They filled the queue of 512 repairs. They now move to a set of 8 bytes per shard, which is retried only
while no new shard waits. A bit flip in the version field must not pass for a newer format, so a version
counts as unknown only if the header's checksum is right.
