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

## Limited connections on one machine

`./run bench partitions --days 256 --connection-rate 15e6 --link-rate 134.5e6`: a quarter of the measured rates, with TLS and eight gateways. The result has
6.6 GB, and its compressed bytes need 9.6 s on the link. One connection delivered 0.076 GB/s of values, which would be 87 s. All checksums were equal.
**One run each, on 32 cores at a load of about 50.** The benchmark has not run at the full rates or on an idle machine.

| Seconds, and the ratio to the limit | No fault | One gateway 20 times slower | The slot's gateway killed at 70% |
|---|---|---|---|
| The command line's client, without a disk | 10.9, 1.13 | 13.5, 1.40 | 10.8, 1.12 |
| Python | 11.7, 1.22 | 11.7, 1.22 | 11.6, 1.21 |

Python used 16 processes and 536 MiB. Its main process took 0.87 s of CPU time per GB. Without limits, it streamed a compressed result of 3.3 GB at
1.8 to 2.0 GB/s over 4 and 8 connections, and at 2.1 over one (no TLS, a load of 25, one run each).

## Files from Python

The target is 0.8 of the command line's rate. One thread wrote through the page cache, and HDF5 compressed on it. Now eight threads write chunks at their
offsets, and compress them with `Z_RLE`, which on byte planes was 1.6 to 2.1 times as fast as the default strategy at an equal or better ratio.

A masked subset of 3.3 GB on an idle 32-core machine, three alternating runs, in GB/s. The checksums of the plain NetCDF files were equal.

| Output | ddc321e: command line; Python | After: command line; Python | Ratio of the medians, before and after |
|---|---|---|---|
| NetCDF on tmpfs | 1.59 to 1.82; 1.01 to 1.15 | 1.56 to 1.73; 0.75 to 0.91 | 0.64, **0.53** |
| Zarr on tmpfs | 2.07 to 2.22; 0.95 to 1.10 | 3.98 to 4.49; 0.76 to 0.94 | 0.48, **0.20** |
| Compressed NetCDF on tmpfs | 0.70 to 0.75; 0.11 | 0.65 to 0.72; 0.56 to 0.66 | 0.16, 0.88 |
| NetCDF on a disk | Not run | 1.74 to 2.02; 0.69 to 0.79 | **0.43** |
| Compressed NetCDF on a disk | Not run | 0.67 to 0.71; 0.43 to 0.45 | **0.63** |

**Plain files from Python became about 18% slower.** The guess that more threads would write in parallel was wrong: the elapsed time equals the main process's
CPU time, and 1,043 of 1,400 writes ran on one processor while a quarter of the machine was idle. Threads that hand over the GIL wake each other, and stay
on the waker's processor. The copy out of shared memory then adds to that processor's work.

| The writer alone, 1 GB to tmpfs, at a load of 56 to 115 | Seconds |
|---|---|
| One thread | 0.92 to 1.00 |
| Eight threads, tasks of 0.5 MiB, as in the table above | 0.79 to 1.03 |
| **Eight threads, tasks of 4 MiB** | 0.69 to 0.81 |
| Eight threads, each restricted to its own processors | 1.7 to 1.9 |

With tasks of 4 MiB and fewer system calls, plain files took 5.7 to 6.3 s, and 5.2 to 5.6 s from the package of ddc321e (a load of 50 to 70, four runs each).
They have not been measured on an idle machine.

### The connections' processes write

All values still passed through the main process, and its profile had no single hot spot: the interpreter, wakeups, copies and page faults.
Each receiver process now verifies and writes its buffers, and reports them for the cursor. Shared chunks are locked in a `memfd`, because
the output's file system may lack locks. From a process's first failed write, it passes its buffers to the main process, which writes them or raises the error.

| 1.66 GB to tmpfs; three alternating runs on 32 cores at a load of 30 to 45 | NetCDF, s | Zarr, s | The main process's CPU s; page faults |
|---|---|---|---|
| ddc321e | 1.94 to 2.43 | 1.73 to 2.30 | 2.6 to 2.9; 340 to 4,900 |
| Eight threads | 1.62 to 1.90 | 1.14 to 1.93 | 2.6 to 10.2; 22,000 to 46,000 |
| **The processes write** | 1.39 to 1.50 | 0.84 to 1.11 | 0.3 to 0.4; 270 to 1,200 |

**The target of 0.8 is not shown.** `./run bench output-files` (3.3 GB, equal checksums) ran three times at a load of 70 to 120, where the command line's own rate varied up to fivefold.
On an idle machine, the new package's three runs exceeded a timeout of 100 s and printed nothing. Those of ddc321e's package, without the compressed outputs, took 65 to 76 s, mostly for generation and verification.

| Output | Python over the command line, under load | Idle, GB/s: command line; Python of ddc321e |
|---|---|---|
| NetCDF on tmpfs | 1.00, **0.65, 0.59** | 1.67 to 1.76; 1.03 to 1.20 |
| Zarr on tmpfs | **0.59**, 1.83, 1.38 | 4.69 to 4.83; 1.04 to 1.11 |
| NetCDF on a disk | 1.13, **0.62**, 1.00 | 2.16 to 2.34; 1.36 to 1.42 |
| Zarr on a disk | 1.12, 1.68, 0.99 | 2.02 to 2.11; 0.93 to 0.96 |
| Compressed NetCDF on tmpfs | 1.60, 0.80, 1.05 | Not run |
| Compressed NetCDF on a disk | **0.48, 0.67**, 1.16 | Not run |

The command line writes this Zarr store in 0.7 s, whereas Python first starts its processes, and keeps four for at least a second. Compression starts only after the transfer.
Allocating NetCDF chunks with strided writes saved only 0.02 s of 0.06, and was not kept.

Results below 1 GiB now use [neither threads nor direct writes](../bugs/medium-python-files.md).

## Not built

- A result with one spatial tile has no partitions, so a long series of a small region still uses one connection and one coordinator.
- A partition's coordinator skips the segments of the others one by one.
- Each gateway judges the client's link by its own share. A client that is slow for another reason, below about 100 MB/s per gateway, thus gets compression, which costs it more.

## Partitions that end together

At full size, monthly means took 12.9 s and the whole-period mean 10.9 s. The hosts' counters show busy storage nodes for the first 8 s of both. After that **one partition ran alone:**

| Query | Its partitions ended after, s | Storage nodes in the last seconds |
|---|---|---|
| Monthly means, five partitions | 8.8 to 10.6; the first at 12.5 | 19 to 50% idle, while its 32 combiners received up to 53 MB/s, all that a tunnel carries |
| The mean, four partitions | 8.2 to 8.5; the first at 10.7 | 30 to 60% idle. A node with a slow disk added the last second. |

| Cause | Change | Its own effect |
|---|---|---|
| Of five falling sizes, the first was 36%, and only four ran at once | Results below 512 MiB get four equal partitions | The largest has 25% |
| Partitions have equal ranks, so a node served the one that came first. The first of the mean got half the tasks per second of the others. | They take turns | In `PartitionsOfAQueryTakeTurns`, two partitions end within 10% of each other, and otherwise not. Gateways exchange 51% more messages, 95 per second with each node (simulated). |
| A task's partial has all 339 months, and 9 of them are not empty | 2 bytes stand for 2 KiB of equal words | 30.0 to 12.9 kB; packing 95 to 17 µs, unpacking 92 to 11 µs (one such partial, the fastest of 300 calls) |
| A root was copied to a second node, unpacked, while it was being delivered | It is copied once it has waited for an interval | Up to 1 GB less, by calculation |

**The ratio of 1.1 is not shown.** The simulation does not charge a node's processor for the bytes that it receives. In a modified copy with these sizes, even one coordinator kept 400 nodes busy, and all
variants took 9.05 to 9.46 s. Why the last partition of the mean left its nodes idle is therefore unexplained. If all nodes stay busy, the recorded CPU times give 1.11 for nearcut alone, and 1.13 with the tunnels, before the smaller partials.
