# Message batching

## Problem

One thread coordinates a query. It used 48 to 59 µs per task with 400 real storage nodes, and in simulation
short tasks on 1,000 nodes (`straggler`) reached 0.55 of their limit. A cut task caused about 12 messages, and
the coordinator acted at once on only three of them.

## Options

| Option | Outcome |
|---|---|
| A tree of coordinators | Not built. It adds a failure case to every recovery path. |
| Send at most one message per interval | Not built. Every start would wait, so queues would have to be deeper. |
| Mark each command and event as immediate or deferrable (chosen) | See below. One queue per session keeps the order, so recovery is unchanged. |

Batching starts at 32 storage nodes. Below that the coordinator is idle, and a late report can only cause a
needless move of a task. Half of the simulation's seeds batch on their small clusters.

| Step | `straggler` on 1,000 nodes (simulated) | Its coordinator's messages/s | Real µs per task, on shared cores |
|---|---|---|---|
| Before | 0.55 | 115,000 | 48, 59 |
| Deferred releases, merges and completions; no start report from a source; no checkpoints of small subtrees | 0.94 | 67,400 | 39, 44 |
| A quarter of the pings, parsing into an arena, attempts in a hash table | 0.94 | 64,100 | 31, 36 |
| Refills wait while the node has half of its queue | 0.94, with the costs below | 54,700 | 22, 26 |

The real figures are two scans of `bench many-nodes` each. The last three rows ran on three different machines,
and the last also has the thread changes of scaling.md. The changes within a row were not measured separately.

## Calibration

The first guess was that messages were the whole cost. They were not: the first step removed more than half of
them and only a fifth of the CPU time. A cost per packet alone would have overstated the gain, so the
simulation now also charges each byte of a message.

With its own cores, the real coordinator used 27 µs per task (37 under `perf`), and its sockets carried 1.48
packets and 290 bytes per task. The kernel had 40% of the profile, and the transport an estimated 7%. That gives
8.5 µs per packet and 49 ns per byte. A busy simulated loop now also flushes less often, as the real one does.

## What went wrong

- A deferred release kept each finished task waiting for longer than a ping interval, so every task pinged its
  combiner. In a batched job that ping now starts after 0.5 s.
- Limiting the queues of tiny tasks to 15 ms, for the sake of a slow copy, undid the batching: measured durations
  include the delay of the reports. The coordinator was back at 50 µs per task, and at 24 on the same machine
  once batched jobs ignored that limit. The run on 400 + 200 machines still had the limit.
- With 8 combiners for 128 single-core nodes, each would receive 66 MB of partials during a scan of 0.7 s
  (calculated). The minimum is now 32.
