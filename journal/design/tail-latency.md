# Slow and silent nodes

## Problem

A killed node resets its connections, but a paused, slow or blocked one does not. Every reaction to such a node
waited for a multiple of one 250 ms timeout, and each new client waited 1 s for a silent gateway.

## Decisions

The rejected options were rejected by reasoning, and not built. The changes were not timed separately.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is a request late? | A multiple of the 90th percentile of the last 128, under a token bucket | A fixed delay hedges most reads of a hard disk. A mean follows the responses of a node that was paused. |
| How is a bad replica tried again? | Its latency ratio decays to 1, and the next task there is hedged as usual | Probes say nothing about a blocked disk. |
| When is a node slow? | The elapsed time of its filters, against the other nodes of the job | CPU time misses a stopped process. Whole task times would replace combiners that merely have a busy disk. |
| How does a combiner move? | Its session is closed and reopened, so that the recovery path restores its partials | A second combiner doubles the memory and traffic of a segment. |
| Where does a small query combine? | On its gateway, up to 1 MiB of partials | A storage node costs a round trip for the slots and one for the root. |
| How does a client hedge? | With health checks, compared between gateways | A second request supersedes the first coordinator, and counts against the user's limit. |
| How does a medium query pass long scans? | A backfill slot after a wait equal to its cost | A third size class only moves the cliff. |

## Real processes

`./run bench tail-latency --days 64 --queries 100 --large-clients 1` on 8 shared cores, one run each. With 100 queries
the p99 is nearly the maximum. The load average was 30 to 60 before and 7 to 11 after, and the later build also has a
faster codec, so only the orders of magnitude compare.

| Small queries' p99, ms | Before | After |
|---|---|---|
| A gateway is cut off | 1,044 | 67 |
| A disk blocks | 4,319 | 45 |
| A storage node is paused | | 30 |

With two large clients and a load average of up to 29, the new build gave 87, 125 and 140 ms for a killed, cut-off and
slow storage node, and 340, 199 and 100 ms for a killed, paused and slow gateway. The medians were 31 to 57 ms.

With a slow node, scans of 0.1 to 0.4 s took 0.98 to 1.59 times the ideal, the worst with default segments. Scans of 1.0 to
1.4 s with default segments took 0.89 to 1.07 times, but other processes slowed their healthy runs.

The first attempt at full size, on 32 cores, was stopped by a limit of 420 s for the load cases, and its output was lost in
a pipe. The scan cases, `straggler` and `faults` with busy processors exceeded a limit of 190 s. `faults` alone gave
1.54 extra seconds and a re-read fraction of 0.043.

## Simulation

| `simulate scenario` | Result |
|---|---|
| `small-queries --nodes 6` | The p99 is 5 ms without a fault and at most 32 ms with one. Under 0.5% of the tasks are hedged, and none on busy disks. |
| The same on 600 and 1,000 nodes | The p99 is at most 42 ms. The maximum is 1.03 s, probably on gateways that have not yet measured 16 tasks. |
| `slow-node --nodes 6` | 1.02 to 1.05 times the ideal. Only the node's filters and merges are slow. |
| `single-query`, `straggler` on 1,000 nodes | At least 0.94 of the limit, so the coordinator's single thread stays. |
| `scale-out --nodes 192` | 0.99, and 0.93 with processors that differ twofold. The disk-bound figure fell from 1.00 to 0.91: one task more on the last of 128 nodes, and one fewer on 8. It changed with the step that prepares all storage nodes at once, whose gain the simulation does not model. |

## Full size

Each cluster has 8 cores of a 32-core Zen 3 machine, 256 days and 1,000 small queries per case. There is one run per column. In
the second, `straggler` and `faults` ran on other cores, and the processors waited for the host for 971 s in 371 s (41 s in
137 s in the first). A timeout ended both runs after their last case, during the verification of the answers.

| Small queries' p99, ms | 0fc44d4 | 05a8844 |
|---|---|---|
| No fault | 53 | 71 |
| A storage node is killed, paused, cut off, slow | 26, 27, 29, 44 | 74, 62, 48, 127 |
| A gateway is killed, paused, cut off, slow | 35, 35, 40, 99 | 97, 64, 64, 99 |
| A gateway reaches only its clients | | 61 |
| The etcd leader is paused | 32 | 33 |
| A disk blocks (throughput in GB/s) | 66 (9.0) | 30 (16.9) |

One cluster of 0fc44d4 on all 32 cores gave 46 to 52 ms without a fault, with a slow storage node, and with a killed or paused
gateway. The earlier 340 and 199 ms did not recur.

| Time over ideal, with a fixed and a changing slow node | 0fc44d4 | 05a8844 |
|---|---|---|
| Default segments | **1.19**, 1.07 | 0.90, 0.97 |
| Default segments with halos | 1.01, 0.94 | **1.29, 1.19** |
| Small segments | 0.95, 0.97 | 1.00, 1.08 |
| Small segments with halos | 1.09, **1.79** | 1.01, 1.00 |

These are medians of 3 and of 8 rounds. In the first run the slow node changed each second, and thus never during the first three
scans; it now changes after half of a healthy scan at the latest. The scans of default segments last 0.4 s, and one task of the slow
node is a fifth of that. The cause of the 1.29 was not examined.

## Changes between those runs

| Problem and evidence | Change | Effect |
|---|---|---|
| After the slow node changed, the others used 20 to 50% of their cores, because halo reads followed latencies of the last 2 s. | A latency also decays over 32 requests. Rare reads of cold disks keep the long average. | 1.79 to 1.00 |
| A slow node held five tasks at the end, and the job's budget covered two hedges. Its filters' ratio stayed near the threshold of 2.5. | From a ratio of 1.75 with saturated CPUs, a node loses the tasks that it would finish last. Lowering `slow_node_factor` instead would split shared scans. | Within the noise of the table |
| A blocked disk cost each large query 2.5 s, and its node then read everything remotely. | A node reports a disk that completes no read for 500 ms, and gets no tasks. Task durations cannot tell this from a busy disk. | 9.0 to 16.9 GB/s, together with faster scans |
| An isolated gateway passed health checks. | `/health?peers=true` needs a recent message from another node. | Not measured before |
| A paused node cost an ingest the timeouts of its uploads and of the commit. | Uploads use the clients' health checks, and blocking calls the failure detector. | 15.6 to 20.5 s became 3.9 to 6.3 s (three small ingests, busy machine) |
| Each merge passed a CPU permit between threads twice. | Partials of up to 16 KiB merge on the event loop. | Unknown |

`straggler` gave 1.73, 1.35 and 1.11 by its concurrent rates, and 2.30, 1.34 and 1.25 by its solo rates, on the contended host. That
cannot be compared with the earlier 1.114, and does not exclude a regression. `faults`, with one spinning process on each of its
8 cores, gave 1.97 extra seconds and a re-read fraction of 0.061, both for a paused storage node. Its other 17 runs stayed within
1.22 s and 0.028.

## Not done

- A node still fetches the metadata of a dataset version that it has not seen, which costs one round trip.
- On a gateway, small and large queries share the planning threads, of which there is one per 16 MiB of memory, up to 64.
- A job awaits the measurements of a silent node until that node is late, which can take a ping interval and two ticks.
- One stalled disk takes its whole node out of the dispatch until the disk counts as failed, after 5 s.
- Healthy queries of 4 to 40 tasks often hedge one or two of them.
