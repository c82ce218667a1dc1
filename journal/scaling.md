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

docs/scaling.md has the answers. The rest of this entry is what went wrong on the way.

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

## Not run: 400 + 200 machines

It was to follow only if the smaller runs passed, and two of three throughput figures did not. It would
answer whether small queries stay fast under the mixed load when each of 600 nodes has its own core.

## Second round: questions, written before the runs

| Question | Why a smaller setup cannot answer it | Smallest setup |
|---|---|---|
| 5. Where do small queries wait when 600 processes run the mixed load? | As for question 1 | One 32-core machine |
| 6. Do finer tasks, more combiners and batched messages bring one query and cached scans to 85% per node? | As for question 4 | 128 storage machines, with gateways and a client |
| 7. Is the remaining loss of cached scans a cost per query or per byte? Does a batched job survive a lost machine? | Written after the run for question 6, whose cached scans lasted 0.8 s | The same |
| 8. Do small queries stay fast under the mixed load when each of 600 nodes has its own core? Do 600 nodes join, survive lost machines and restart after a power loss without overloading etcd? | On one machine a node has 4% of a core, and small queries still take 0.4 s there. | 400 + 200 single-core machines |
