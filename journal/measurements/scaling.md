# Scaling to 600 nodes

## Problem

The target is 400 storage and 200 compute nodes. Until now no real cluster had more than 4 storage
nodes, and the figures for 600 came from a simulation with assumed rates and free messages.

## Questions, written before the runs

| Question | Why a smaller setup cannot answer it | Smallest setup |
|---|---|---|
| 1. What breaks first with 600 real processes? | They need about 20 GiB and more than 8 cores. | One 32-core machine |
| 2. Does an acknowledged ingest or filter registration survive power loss? | A killed process keeps its page cache. | 8 storage, 3 compute and 1 client machine |
| 3. Do the straggler, the slow link and the lost storage node give right answers at the expected cost? | A killed process resets its connections; a lost machine is silent. | The same |
| 4. Is throughput per storage node at 128 nodes at least 85% of that at 8? | Processes on one machine share its cores, disk and memory bus. | The same, grown to 128 storage machines |

release-0.1.0-scale-runs.md has the answers. The rest of this entry is what went wrong on the way.

## What broke, in order

1. **Heap fragmentation, already with 6 nodes.** Generating 180 KB segments took 64 MiB nodes to 84 MiB.
   The first guess, buffers of staged shards, was wrong: sealing frees them. Small blocks came from glibc's
   aligned allocator, which needs more than a freed block to serve an equal request. Aligning an ordinary
   allocation by hand gave 26 MiB.
2. **One disk under 400 nodes.** `generate` had not ended after 90 s, and 8 nodes lost their leases. In
   tmpfs it takes 18 to 20 s. This belongs to the setup, and is the reason to give etcd its own disk.
3. **Threads.** The mixed load exhausted the machine's 32,768 process ids, and 31 nodes aborted. Every merge
   had a thread, so a combiner with one worker thread had up to 378. Merges of large queries now use a pool
   of `worker_threads`. No node now has more than 35 threads. A node still aborts if the kernel refuses it a thread.
4. **etcd under CPU starvation.** In the same run hundreds of nodes timed out in TLS handshakes, and each
   retried a load of the whole catalog after 100 ms. The reloads are now spread over 4 ms per key. The gain
   of that alone is not measured: keeping the nodes off 8 cores had already removed all but 5 timeouts.
5. **Waking every source.** Plain subsets run on the gateway, so all 400 storage nodes wait for its queue,
   and each finished task examined all of them. Four such queries were half done after 80 s, with the event
   loop at 100% and the dispatcher at the top of the profile. Now only the 16 oldest are woken. The
   busiest loop then ran at 62%, but the total rate stayed near 1,000 segments per second, with the Python
   client at 100% of a core, so a gain in throughput is not shown.
6. **Small queries under the mixed load: not solved.** Before the fixes 60% were refused, and 34% with faults;
   afterwards 40% and 84%. In a profile the event loops took 37% of the machine, filters 19%, and deriving
   plans 10%, since each of 400 nodes derives each of 40 plans.

## Throughput at 128 nodes

The first runs gave 77% (one query) and 83% (16 queries) from cold disks, and 20 to 38% from the cache. The
1 Gb/s limit of the fault tests was still set, and a verification was still reading. Without both, 16 queries
gave 92%, and 61% from the cache; one query, just after a restart of all nodes, gave 70%. The 8-node runs had
the link limit, over which they sent 3 MB, and were not repeated.

The single query is limited by task size: the layout of the longer dataset has 4.5 runs per node. A 20 TB
query has 195 per node. Splitting the last runs into segments would help, and was not tried. Why the cached
scans lose 39% is not known; they last one second, so the slowest machine and the start of the queries weigh
heavily. A run with ten times the data per node would tell.

## Calibration

The assumed 0.5 ns per byte of the main job held: 8 single-core machines scanned 1.7 to 2.0 GB/s each.
Free messages did not. A real coordinator used 4.22 s of CPU time for 78,327 tasks, and the simulation had
6.5 messages per task, which gives 8.3 µs per message. With 120,000 packets per second and node, `straggler`
on 1,000 nodes fell from 0.95 to 0.55. The real loop batches more when it is busy and the simulated one does
not, so that figure may be pessimistic.

## Not run in the first round: 400 + 200 machines

It was to follow only if the smaller runs passed, and two of three throughput figures did not. It would
answer whether small queries stay fast under the mixed load when each of 600 nodes has its own core.

## Second round: questions, written before the runs

| Question | Why a smaller setup cannot answer it | Smallest setup |
|---|---|---|
| 5. Where do small queries wait when 600 processes run the mixed load? | As for question 1 | One 32-core machine |
| 6. Do finer tasks, more combiners and batched messages bring one query and cached scans to 85% per node? | As for question 4 | 128 storage machines, with gateways and a client |
| 7. Is the remaining loss of cached scans a cost per query or per byte? Does a batched job survive a lost machine? | Written after the run for question 6, whose cached scans lasted 0.8 s | The same |
| 8. Do small queries stay fast under the mixed load when each of 600 nodes has its own core? Do 600 nodes join, survive lost machines and restart after a power loss without overloading etcd? | On one machine a node has 4% of a core, and small queries still take 0.4 s there. | 400 + 200 single-core machines |
| 9. Are the answers of the straggler and of the 40 reducing queries right if a machine is lost meanwhile? | The first round ran both without a failure. | Two clusters of 8 storage machines |

## Small queries among 600 processes

Each row is one run of the mixed load with 388 small queries. A refusal counts as 20 s. Autogroup scheduling
is off, except in parentheses.

| State | Refused | Median |
|---|---|---|
| Before | 306 | 20 s |
| [Batched messages](../design/message-batching.md); large plans are derived on low-priority threads of their own | 244 (80) | 20 s (6.6 s) |
| 500 pings per second, not 2,000; 16 small slots, not 4; fixes 1 and 2 below | 140 | 4.6 s |
| Fixes 3 and 4 below | 0, 0, 0 (6) | 0.55, 0.34, 0.34 s (0.44 s) |
| With queues limited to 15 ms, on a machine that had 52% of its CPU time stolen when sampled | 230 | 20 s |
| The same on another machine: first run, then the run with faults | 130, 0 | 4.0, 0.12 s |
| Without that limit, on that machine: the same two runs | 0, 0 | 0.09, 0.11 s |

The first guess was autogroup scheduling, under which nice values act only within a node. Turning it off made
things worse: a thread at nice +10 then waited 40 ms for a core, an event loop 3 ms, and small queries waited for
whatever the former held. `perf record -e context-switches --call-graph dwarf` showed the last two of these
priority inversions; the first two were found by reading.

1. `asio::post()` wakes the loop while it holds the loop's mutex. The loop now has its own queue and an eventfd.
2. A small query started before a large one had yielded its CPU permit, but a second small query did not.
3. At 64 MiB the planning memory fits one plan, in order of arrival, and 40 large plans do not fit the plan pool,
   so they are derived again and again. A single small query took 0.4 to 2 s. It now plans in its margin of the plan pool.
4. A woken thread preempted the one that had woken it and still held a mutex. Background threads are now `SCHED_BATCH`.

Event loops are now blocked on a mutex 4.5% of the time instead of 10%, mostly on one of the two `malloc` arenas
of a 64 MiB node. More arenas would cost memory on every node and were not tried. Pings were about half of the
340,000 TCP segments per second (calculated from their rate), and the total fell to 180,000.

A resumed small query opened a session with all 600 nodes, which would amplify any overload. It now starts again.

## Throughput at 128 nodes, second round

A query now has a task per segment up to 8,192 runs instead of 512, which gives 18 tasks per node instead of 4.5.
With that, 32 combiners and batching, not measured separately, one disk-bound query rose from 70 to 77% to 96%.
The third round of 16 queries and of the 8-node clusters is void: the loop that dropped the caches had ended.

Cached scans rose from 61% to 76 to 79% on one set of machines and 77 to 81% on a second. Early rounds after
`generate` or an idle minute are up to twice as slow at both sizes, and some nodes then read their disks.

Sampling all 128 processors every 50 ms showed where the 0.8 s of a scan go: 0.1 s until all nodes are busy, 0.35 s at
100%, 0.2 s in which they finish one after another, and 0.15 s below 20%. The filters need 0.38 s per node, the tunnels
0.08 s and the event loop 0.03 s. Hedging starts only after 250 ms, so it rarely shortens that tail.

Running 4 or 16 queries eight times back to back gave 78% and 73% of 4 such queries on 8 nodes. That does not
answer question 7: processor use was not sampled, and queries that share nodes fairly may still end together.
Not tried: shorter hedging delays, and opening sessions while the combiners derive their plans.

## Faults, second round

The first round ran the straggler (32.5 s, against 29.4 s with equal copies) and the 40 reducing queries (0.8 s and
4.3 MB, against 7.8 s and 846 MB on compute nodes) without a failure. Both have now run while a machine was
destroyed. The loss on 128 nodes was meant for 70% of the scan, but the client started late. Power loss was
repeated within 4 s of `generate`, and no replica was incomplete; the runs with an ingest and a filter
registration are those of the first round.

## 400 + 200 machines

The mixed load ran twice on 3.8 MB segments, and a third time while machines were destroyed. Before that it ran
on the 7 KB segments of `many-nodes`, where the client was stopped after 80 s. The gateways' logs showed no
refusal there, but small queries of 1 to 6 s, and 25 reconnections of large queries.

- A scan of the 7 KB segments took 22 to 31 s, against 3 s on one machine. Its gateway's only core was never
  idle: 36% stolen, about 40% in the tunnels, and 16% in the event loop.
- At times the tunnels of two or three storage machines were down. Queries continued without them.
- `nearcut cluster status` called most nodes unreachable. A gateway without connections needed more than the
  1.5 s timeout for 600 TLS handshakes. The timeout now grows by 5 ms per node; that was not tested at this size.
- Reading the reference would have kept 600 machines waiting, so the checksums were saved and verified on one
  machine with the same dataset and binary. Those of the 7 KB segments were not verified.
- The restart after a power loss was not run at this size.

## Third round: questions, written before the runs

The event loop, the reuse of memory and the syncs of repairs have changed since the second round.

| Question | Why a smaller setup cannot answer it | Smallest setup |
|---|---|---|
| 10. Do the figures of 600 processes still hold? | As for question 1 | One 32-core machine |
| 11. Is the disk-bound and the cached throughput per storage node at 128 nodes still what it was, against 8 nodes? | As for question 4 | 128 storage machines, with gateways and a client |
| 12. Do an acknowledged ingest and filter registration still survive a power loss? | As for question 2 | 8 storage, 3 compute and 1 client machine |

## Third round: one 32-core machine

Four benchmarks ran at a time, each on 8 cores. A is commit 25bd592. B is 66a7e51, which followed during the runs and
changed the hedging of remote reads and the gateway's refusals. This is every run, in order; none failed or gave a
wrong answer. Stolen time is a share of all the time of those cores, idle time included.

| Benchmark | Commits | Stolen, % | Results |
|---|---|---|---|
| `faults` | A, A, A, B, B | 15.6, 0.2, 0.6, 2.0, 4.3 | Re-read 0.043, 0.026, 0.044, 0.042, 0.042; extra seconds 1.47, 1.26, 1.18, 1.45, 1.90 |
| `client-link` | A, A, A, B | 10.9, 0.2, 0.1, 1.1 | Utilization 0.943, 0.953, 0.952, 0.953; index 0.998, 0.999, 0.999, 1.000; memory 0.45, 0.48, 0.48, 0.48 |
| Its storage link | | | Index 0.92, 0.68, 0.93, 0.91; first user's shares 2.1, 4.0, 2.4, 2.6; smallest share 0.17, 0.22, 0.36, 0.54 |
| `overload` | A, A, A, B | 0.1, 0.2, 1.2, 1.9 | Completed 360, 360, 355, 360; slowest decision 0.76, 0.88, 0.79, 0.81 s; memory 0.34, 0.35, 0.35, 0.34; always 60 running |
| `placement` | A, B | 0.2, 2.5 | Automatic over best manual 1.053, 1.002; link bytes 1.13, 1.13 |
| Its reducing chain at 10 Gb/s | A, B | 0.3, 3.8 | 1.41 against 1.95 s; 1.89 against 2.41 s |
| `catalog` | A | 2.3 | Plans of 31, 22 and 27 ms (before: 18 to 23); 12 MB; etcd 50 MB; first answer after 0.42 s |
| `simulation` | A | 0.0 | At least 0.938 of the limit |
| With `--full-size` | A | | 0.998 on 600 nodes. `full-load` on 1,000 was stopped after 20 minutes to release the machine. |
| 100,000 seeds | A, B | 6.1, 0.1 | No violation |
| `many-nodes`, alone | B | 1.8 | See below |

`straggler` missed its target of 1.10 in three of five runs. The last two were decided on after the first, and had
only two simulation processes beside them.

| Commit | Stolen, % | `time_over_ideal` | By the query's own task times | By each copy alone | Buffered bytes over the short query |
|---|---|---|---|---|---|
| A | 4.4 | 1.199 | 1.199, 1.196, 1.160 | 0.90, 1.18, 1.01 | 1.03 |
| A | 0.2 | 1.089 | 1.089, 1.084, 1.085 | 0.91, 0.86, 0.84 | 1.04 |
| A | 0.1 | 1.099 | 1.098, 1.099, 1.095 | 0.94, 0.91, 0.96 | 1.03 |
| B | 0.1 | 1.169 | 1.103, 1.101, 1.098 | 0.85, 1.02, 1.17 | 1.02 |
| B | 0.4 | 1.107 | 1.098, 1.099, 1.107 | 0.90, 1.03, 1.04 | 1.02 |

The guess that the other benchmarks caused the miss was wrong. The ratio by the query's own task times had been 1.04
to 1.06 on another machine, while the buffers missed their target with 1.12. Whether the code or the machine makes
that difference was not examined.

Question 10: with 600 processes, memory (0.64), repair (36 s), refusals (none) and answers held, but the times did not.
The scan took 4.4 s instead of 2.8, and 3.2 s with the kill; the coordinator used 35 µs per task instead of 24. Small
queries took 177 and 1,205 ms (median and p99) instead of 92 and 770, and 156 and 1,244 ms with faults. The idle
cluster used 6.9 cores instead of 5, which suggests a slower machine, but the old build was not run on it.

## Third round: separate machines

All runs are at 66a7e51, after a trial of the scripts on two storage machines. Every node had a budget of 1 GiB.
The three 8-node clusters used 24 of the 128 machines and the same gateway machines; their cold rounds ran at the
same time, and their warm rounds in turn. In cold rounds, each storage machine dropped its page cache every second.
Warm rounds began right after `generate`, and none was discarded.

| Cache | Storage nodes, queries | Rounds | GB/s: median (range) | Per node, over 8 nodes | Stolen, % | Idle, % |
|---|---|---|---|---|---|---|
| Cold | 8, 1 | 3 × 3 | 1.106 (1.069 to 1.132) | | 0.4 to 0.6 | 87 |
| | 128, 1 | 5 | 16.95 (16.82 to 17.13) | 96% | 0.8 | 88 |
| | 128, 16 | 5 | 16.29 (15.76 to 16.64) | 92% | 0.8 | 87 |
| Warm | 8, 1 | 3 × 10 | 16.6 (12.8 to 18.5) | | 6 to 9 | 16 to 22 |
| | 128, 1 | 30 | 186.5 (84 to 235) | 70% | 3.9 | 47 |
| | 128, 16 | 30 | 196.4 (159 to 217) | 74% | 5.6 | 37 |

Question 11: the disk-bound figures hold, and the cached ones still miss 85%, by more than before (77 to 81%).
The first five rounds of the single query gave 84, 144, 121, 204 and 127 GB/s, but the last ten had a median of
only 189, so the slow start does not explain the miss.

Question 12: yes. All machines lost power 0.6 to 0.7 s after an ingest of 96 shards was acknowledged, which had followed
a filter registration, and again as long after a registration that had followed an ingest. An unsynced control file
was empty on all 11 machines both times. Before the restart, each new shard and each blob had two replicas with equal
SHA-256. After it, all cells equalled the source file, and both filters gave the result of `nearcut filter try`.
At the second restart, the first two nodes to start warned that a dataset's metadata was unreadable, because they
had no connection to its holders yet. They reported complete replicas one second later.

## 600 processes: an older build on the same machine

The slower `many-nodes` figures at 66a7e51 suggested a regression. One further run each of 66a7e51 and 6462392, on one
32-core machine, gave scans of 3.5 and 3.2 s, and with a node killed 3.0 and 2.8 s. The p99 of small queries was 1,007 and 822 ms,
and with faults 508 and 555 ms. Most of the difference is therefore the machine's; a regression of up to 10% is not excluded.

## Fourth round: questions, written before the runs

The catalog lease, cooperative scans, the failure detector and shard format 2 have not run on more than five machines.
[start-and-tail.md](start-and-tail.md) has the answers.

| Question | Why a smaller setup cannot answer it | Smallest setup |
|---|---|---|
| 13. Where does a cached scan on 128 nodes wait, and do the fixes bring it to 85% per node? | As for question 4 | 128 storage machines, with gateways and a client |
| 14. Do small queries stay fast on 600 nodes, also while a storage node and a gateway are cut off? What do the witnesses and etcd cost there? | As for question 8 | 400 + 200 single-core machines |
