# The cost of a failed node on real processes

The simulation predicted at most 3.3% re-read and 0.74 s extra for 1,024 tasks. `./run bench faults` has
128 tasks of 0.66 s of disk time each, and missed both targets (0.05 and 2 s). Its workload was not changed
afterwards. **The time target is still missed.**

Each row is one benchmark of 18 runs, on 8 cores that other builds kept at a load average of 25 to 50. The
placement differs between benchmarks. The changes within a row were not measured separately.

| Change | `max_reread_fraction` | `max_extra_seconds` |
|---|---|---|
| None | 0.093 | 6.1 |
| At most 3 tasks wait for a disk; the last tasks go by the other replica's backlog; workers keep partials | 0.053 | 2.2 |
| The slot count is rounded down | 0.054 | 3.7 |
| No work starts for a silent coordinator; tasks that one pair of nodes shares go first | 0.0504 | 2.4 |
| The same, measured beside the fault tests | 0.047 | 4.6 |

In the last row, 13 runs were within 2 s, and the faults came at 71 to 75%.

## Causes

- A node ran `worker_threads` + 2 = 10 tasks on one disk. At 70%, all remaining tasks were already running,
  so none could move, and a partitioned node finished all 10. A fixed small slot count would waste
  processors on cached data, so the count follows the measured fraction of work that waits for a disk.
  Its effect on cold reads from a fast disk is unmeasured; `disk_queue_depth` sets it.
- A cut-off node still read 6 tasks. The wrong guess was a slot count rounded up to 4. It had also started
  its queue before its session expired. Dropping its running work is no option: a node cannot tell its
  own isolation from a failed coordinator, whose successor adopts that work.
- What remains is imbalance. In the worst run the surviving disks worked for 6.9, 12.7 and 5.8 s. The last
  30% are only about 10 runs of segments on 6 pairs of nodes. The likely cause, not confirmed against the
  placement map, is that 4 or 5 of them are on one pair, whose survivor must read them all. The dispatcher
  sees only the last 32 tasks. Not tried: opening result segments in an order that alternates between
  pairs, and more segments (`--segments`).

The first version took the fault-free bytes from query statistics, which included hedged reads, and
showed re-reads of -1%. It now takes the minimum of five runs from the nodes' counters.

## A gateway that loses one storage node

These changes shifted the simulation's random draws, and its partly partitioned coordinator went from
0.39 to 2.03 s extra. That is the cost of finishing on three of four disks: a gateway gave up a job only
after losing two nodes. Giving up after one would move every job whenever a storage node pauses. The
gateway now pings the node through another gateway, and gives up only if that works: 0.16 s. Afterwards,
20,000 seeds showed no violation.

None of the first 300 seeds exposes the injected defect `disconnect_unreported` any more, so the search
for it continues to the first seed that does.
