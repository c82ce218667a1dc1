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

The only attempt at full size, on 32 cores, was stopped by a limit of 420 s for the load cases, and its output was lost in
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

## Not done

- A node still fetches the metadata of a dataset version that it has not seen.
- Large queries wait 2.5 s for a blocked disk, since their budget covers two tasks.
- A gateway that reaches its clients but no other node passes their health checks.
