# Large clusters with release 0.1.0

`docs/operations/scaling.md` summarizes these runs. The machines were virtual, and each figure is from one run unless it has a
range. Stolen time is the share of the CPU time that the host took from a machine.

## The catalog at 4 PB

`./run bench catalog` (15 minutes) commits 10,958 daily
appends of a 4.0 PB dataset to a real etcd, without shards. The dataset has 0.01 degrees, 188 levels and
58 million segments. The real planner and 600 real schedulers in one process then dispatch three queries
of 20 to 21 TB. Last, a real storage node with 312,500 tiny replicas is killed and started. It ran
on 8 of 32 AMD EPYC cores beside other benchmarks, with 2% stolen time.

| Figure | Value | Target |
|---|---|---|
| From the query's text to its first running task, with an etcd read and parsing the dataset | 22 to 31 ms | 100 ms |
| Heap of a coordinator, its plan and dataset, with 4,000 tasks running | 8 to 12 MB | 64 MiB |
| etcd's database file, beside its preallocated 64 MB log | 50 MB | 100 MB |
| From starting the storage node to a query's answer; to ready (warm page cache) | 0.4 s; 2.1 s | 10 s |

The appends run back to back, so the database includes five minutes of history of thousands of appends.

## 600 processes on one machine

`./run bench many-nodes` runs 400 + 200 nodes of 64 MiB and one worker thread on 313,200 segments of 7 KB.
It needs about 32 GiB, `kernel.pid_max` of 120,000 and `kernel.sched_autogroup_enabled=0`; `--storage` and
`--compute` make it smaller. Use `TMPDIR=/dev/shm`, since 400 nodes that sync one disk stall etcd. The nodes
shared 24 of 32 AMD EPYC cores, with 2% stolen time.

| Phase | Result |
|---|---|
| Start of all processes | 10 s |
| Idle | 7 busy cores in all, etcd included |
| One query of all segments (78,400 tasks) | 4.4 s; its coordinator used 35 µs per task |
| Its third run, with a storage node killed at 70% of the second's time | 3.2 s |
| From that kill until all replicas are restored | 36 s, of which 30 s are `repair_delay_seconds` |
| Mixed load: 40 large queries and 20 small ones per second | No refusal; small queries took 177 ms (median) and 1,210 ms (p99) |
| The same with a killed gateway and a paused, then killed storage node | No refusal; 156 ms and 1,240 ms |
| Peak resident memory of any node | 0.64 of the budget |
| Answers | Those of all 802 distinct queries matched the reference |

A node has 4% of a core here, so the p99 misses its target of 100 ms. The small queries all use one gateway,
which refuses some once they take more than 0.8 s on average.

## Separate machines

Storage nodes had one core. All traffic used TLS, inside tunnels that took CPU time from the nodes.
Processors can differ by a factor of 2 between these machines. The workloads are those of
`./run bench deployed DATASET`, which runs the main job on the cluster of `NEARCUT_CONFIG`. Unless stated
otherwise, answers were verified with `--sampled`: 32 cells of each match the reference over all days, and
repeated answers have equal checksums.

### Throughput per storage node

Each node scans 1.24 GB (0.42 GB stored): 512 days at 0.1 degrees on 8 nodes, and 8,192 days on 128. There are
three gateways with two cores each, which also run etcd. The 8-node figures pool three disjoint subsets of the
128 AMD EPYC machines. Cells have the median and range of all 5 to 9 cold or 30 warm rounds.
Stolen time averaged under 1% in the cold rounds and 4 to 9% in the warm ones. The target for the ratio is 85%.

| Bottleneck | Queries on 128 nodes | GB/s on 8 | GB/s on 128 | Ratio per node |
|---|---|---|---|---|
| Disks limited to 50 MiB/s, cold cache | One of all days | 1.11 (1.07 to 1.13) | 17.0 (16.8 to 17.1) | 96% |
| | 16, each like the one on 8 nodes | | 16.3 (15.8 to 16.6) | 92% |
| Processors, warm cache | One of all days | 16.6 (12.8 to 18.5) | 187 (84 to 235) | **70%** |
| | 16, each like the one on 8 nodes | | 196 (159 to 217) | **74%** |

The cached scans miss the target. They last 0.8 s, and the storage nodes are idle for 37 to 47% of that time,
against about 20% on 8 nodes, while the query starts or waits for the slowest of 128 machines.

### Faults

In the first three cases, a storage machine was destroyed during the run, with a 1 Gb/s link between the storage
and the compute nodes.

| Case | Storage nodes | Result |
|---|---|---|
| 50,000 segments through three throttled regrid copies, one of them 5 times slower | 8 | 20.7 s, against 17.8 s for the next run; 6 of 12,480 tasks were repeated. No node exceeded 35 MiB. |
| 40 concurrent reducing queries, 8 times each | 8 | 4.9 s, against 3.8 to 4.8 s; 29.3 MB of payload between nodes for 27.6 MB of results |
| One disk-bound scan, with the loss in its first quarter | 128 | 8.9 s, against 8.8 to 9.1 s on other machines; 5 of 2,304 tasks were repeated. |
| A storage machine is destroyed at 67% of a scan (all cells verified) | 8 | 8.84 s, against 8.52 s; 6 of 720 tasks were repeated. |
| Power loss on all nodes and etcd within 0.8 s of an acknowledged ingest, and again of a filter registration | 8 | Each new shard and blob had two equal replicas before the restart. The data read back equal, and each filter gave the result of a local run. |
| One power loss within 2.5 s of an ingest and a filter registration | 128 | The data read back equal, and the filter gave the result of a local run. |

### 400 + 200 machines

Every node had one core and 1 GiB, and each etcd member four cores. The mixed load (`--mixed`) ran on 20 GB in
5,184 segments. All 6,129 answers matched the full reference.

| Run | GB/s | Small queries: median, p99 | Refused |
|---|---|---|---|
| Mixed load, first run | 114 | 50 ms, **540 ms** | 0 |
| Second run | 130 | 106 ms, **810 ms** | 0 |
| Third run, while a storage node, an etcd member and a gateway are destroyed | 133 | 126 ms, **450 ms** | 0 |

The p99 misses its target of 100 ms; the tunnels of up to three storage machines failed at times. With 7 KB
segments, the tunnels and the host took three quarters of a gateway's only core: a query of 78,300 tasks took 22
to 31 s, and small queries 1 to 6 s under the mixed load.

## Simulation

`./run bench simulation` runs the real schedulers in a simulation.
Every figure of this section is simulated. Two thirds of the nodes are storage nodes. A node has 8 cores, a 1 GB/s
disk and a 3 GB/s link, and the main job costs 0.5 ns of CPU time per byte. The disk and link rates
are assumptions. The CPU cost, and the event loop's 8.5 µs per packet and 49 ns per message byte, are
calibrated against measured runs in which a coordinator used 24 µs per task, less than above.

| Scenario | Workload | Bottleneck |
|---|---|---|
| `single-query` | One 20 TB query of 78,000 tasks; the worse of a tiled and a single-segment result | Disks |
| `straggler` | 50,000 tasks with regrid on compute nodes, one of them 5 times slower | Compute CPUs |
| `reducing-link` | 40 queries that reduce 200:1 | A 1 Gb/s link to the compute nodes |
| `long-scan` | A six-hour scan; a storage node is killed at 70% | The surviving disks |
| `full-load` | Forty 20 TB queries that return 50 GB each, and 20 small queries per second | A 10 Gb/s client link |

Each cell has the value for 600 nodes, then for 1,000. Peers, messages and memory are those of the worst
node. Peers count every node to which there was a connection at any time. Messages are control messages,
sent and received. Memory is that of the query pools.

| Scenario | Throughput over limit | Peers, storage node | Peers, compute node | Messages/s, storage node | Messages/s, compute node | Memory, MiB |
|---|---|---|---|---|---|---|
| `single-query` | 0.99, 0.94 | 400, 666 | 400, 666 | 120, 170 | 13,800, 22,700 | 195, 350 |
| `straggler` | 0.97, 0.94 | 9, 9 | 599, 999 | 240, 250 | 34,100, 54,700 | 131, 133 |
| `reducing-link` | 0.98, 0.98 | 236, 184 | 398, 628 | 140, 100 | 1,300, 1,500 | 409, 274 |
| `long-scan` | 0.99, 0.99 | 400, 645 | 407, 673 | 0.1, 0.1 | 27, 28 | 90, 90 |
| `full-load` | 0.998, 0.998 | 548, 804 | 400, 666 | 42, 25 | 330, 350 | 4,857, 4,811 |

The `full-load` row is from its full size, which needs `--full-size` and takes 22 minutes. By default
it runs at a tenth, which gives 0.995 at both node counts. Those figures are for uncompressed results. The scenario now
compresses them 3.3 times, and the disks are its bottleneck: with 600 nodes and `--work-fraction 0.05`, they are 90% used
and the link 75%.

`long-scan` runs with `--timer-factor 100` and `full-load` with 20, which lengthens ticks and timeouts.
With the real timers, a gateway with a large query handles up to 1,000 pings and pongs per second instead.

In `reducing-link`, the link carries 1.05 times the results, control messages included. `long-scan` re-reads
0.002% of its input. In `full-load`, small queries have a p99 latency of 40 ms, and Jain's fairness index of
the large ones exceeds 0.999.

The first limit that these runs point to is the event loop of one coordinator, which handles 3.5 messages per
task in `straggler`. A combiner also has a connection to every storage node of its job.

`scale-out --nodes 192` repeats the measured comparison of 128 with 8 storage nodes on equal machines: 1.00
per node if disks are the bottleneck, and 0.99 if processors are.

The scenarios `faults` and `placement` are meant for `--nodes 7`. They report the worst cost of a fault at
70% of a scan, and automatic against manual placement.

## Loading 4 PB

Loading 4 PB takes about 5 days with 8 ingest hosts of 16 cores and 10 Gb/s each. This is calculated, for
sources and shards that both compress 2.9 times:

| Resource | Work | Days |
|---|---|---|
| Processors | 4 PB at 0.17 GB per CPU second, as measured, on 128 cores | 2.2 |
| Links of the hosts | Two replicas of 1.4 PB at 10 GB/s | 3.2 |
| The source archive | 1.4 PB at an assumed 3 GB/s | 5.3 |
| Disks of 400 storage nodes | 2.8 PB at 0.15 GB/s each | 0.5 |
