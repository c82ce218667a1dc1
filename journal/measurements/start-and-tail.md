# The start and the tail of a query over many nodes

## Problem

Cached scans on 128 one-core machines kept 70 to 74% of the throughput per node of 8 machines. The guess was the
start of a query: plans, sessions and metadata. The method is that of [scaling.md](scaling.md): 1.24 GB per node,
TLS through tunnels on the nodes' cores, and three two-core gateways. The same task took 9 to 25 ms of CPU time,
depending on the machine.

## Timeline

A temporary patch logged every scheduler message. These are medians over the rounds, in milliseconds from the start
of the coordinator, as it saw them. Deriving the plan took a storage node 2 ms. Metadata and connections matter only in
the first rounds after a start, which took up to 3.4 s.

| Event | 128 nodes, f8e697c | 128 nodes, all changes | 8 nodes, three subsets |
|---|---|---|---|
| The first combiner has slots | 11 | 4 | 4 to 5 |
| Half of the nodes have answered | 14 | 30 | 3 to 4 |
| Half have started a task; all have | 29; 45 | 32; 55 | 6 to 9; 9 to 12 |
| Half have finished their last task | 472 | 376 | 396 to 485 |
| 90% have | 652 | 433 | |
| All have | 868 | 483 | 455 to 546 |
| The last root is merged | 886 | 497 | 457 to 550 |
| The last result frame has arrived | 892 | 503 | 464 to 556 |
| CPU time of the tasks of a node | 288 | 266 | 267 to 297 |

The middle column includes the two changes that were dropped below. The guess was wrong: the start costs 25 ms, and the
tail 400 ms. The late nodes were the 18 combiners. Each received 128 partials of 173 KB within a fraction of the
query, at about 3 ms of kernel and tunnel time each. Meanwhile its own tasks, which had started and could not move,
got no CPU time. With 8 nodes, every node receives 18 partials.

## Options

| Option | Outcome |
|---|---|
| A task per run | Not repeated: 4.5 tasks per node had given 77% on disks. |
| Several combiners per segment | Not built. It spreads the load, but sends as much, over more connections. |
| A node gets the four tasks of a run together, and merges their partials before it sends them | Chosen, from 32 storage nodes on. Queued tasks still move singly, and the merge tree and the bits are the same. |

A temporary switch changed the variant on all nodes every 4 s, during 140 consecutive rounds. Each row has 8 to 18
rounds, and the ranges overlap, so only the first effect is certain.

| Variant | Median ms (range) | MB sent | Kept |
|---|---|---|---|
| None of the next four changes | 770 (718 to 1,012) | 425 | |
| All four | 573 (508 to 749) | 112 | |
| Without the merges of siblings | 711 (571 to 885) | 426 | The merges |
| Without raising the smallest checkpoint from 8 to 32 tasks | 591 (535 to 784) | 121 | 32 |
| Without `TCP_CORK` around the TLS records of a fragment | 541 (475 to 769) | 114 | No cork |
| Without deferring `prepare_storage_nodes` to the first tick | 574 (532 to 746) | 113 | No deferral |
| All four, and a busy node starts one task beyond its threads instead of two | 555 (498 to 671) | 116 | Yes |
| That, and idle nodes take tasks at once while up to 1,024 remain instead of 256 | 524 (489 to 665) | 115 | Yes |
| All four, and the last tasks go singly instead of in pairs | 621 (532 to 690) | 130 | No |
| All four, and fewer reports of started tasks | 580 (468 to 728) | 114 | No |

Two further changes were not measured alone. Most connections between storage nodes carry few partials, so their
fragments never grew from 4 KiB; they now double until the socket blocks. A gateway in use keeps a connection to every
storage node, so that small queries begin without a TLS handshake.

The simulation charges nothing for receiving a payload, and so shows only the cost of coarser dispatch. With the four
changes, `scale-out --nodes 192` took 0.65 s instead of 0.62 s if processors are the bottleneck, and 7.4 s instead of
7.1 s if disks are: one task more. Disk-bound scans were not repeated on real machines.

With the deferral, the simulated gateway that loses one storage node needed 2.03 extra seconds, as before
[relayed pings](fault-cost.md). The cause was not examined; other timings may expose it too.

## Result

`deployed --rounds 30` on 128 nodes and `--rounds 10` on each of three subsets of 8, on a new set of machines for each build
but the last. Cells are medians in GB/s; the ratio uses the mean of the subsets' medians.

| Build | 8 nodes | 128 nodes (range) | Per node | 128 nodes, `--queries 16` |
|---|---|---|---|---|
| f8e697c | 15.3, 18.0, 16.3 | 169 (61 to 223) | 64% | 174 |
| The experiment above, all variants | 20.8, 18.2, 17.4 | 270 (157 to 340) | 90% | |
| acf6173 with the kept changes | 20.8, 18.0, 16.9 | 240 (138 to 296) | 81% | 133 |
| About aa38e8d, just after a restart and beside a verification | 17.6, 15.9, 15.4 | 221 (47 to 323) | 85% | 139 |

So the target of 85% is not reliably met. The 8-node clusters do not merge siblings. The answers of the last two rows on 128 nodes passed `--sampled`.

Sixteen concurrent queries became slower, and the cause is not known; the builds also differ in the order of shared scans.
Such queries do not merge siblings. The guess was that whole runs unbalance a job with one task per node, so a job now needs 8 tasks
per node for them. The last row does not confirm that.

## 400 + 200 machines

One core and 1 GiB per node, three four-core etcd members, and one eight-core client. The dataset was `generate sst --days 1024
--resolution 0.1 --seed 1 --segment-shape 32,200,200`. The build was acf6173 with the changes above.

| Load of `deployed` | Large queries are probed | GB/s | Small queries: median, p99 in ms | TCP handshake: median, p99 |
|---|---|---|---|---|
| `--mixed`, on cold connections | Yes | 18 | 18, 451 | |
| `--small-queries 6000`: 2,229 without a fault | Yes | 30 | 16, 292 | 2.7, 68 |
| The rest, with a storage node and a gateway cut off | | | 15, 205 | |
| `--mixed` | No | 58 | 14, 46 | |
| `--small-queries 5000`: 2,137 without a fault | No | 57 | 16, 134 | 2.6, 114 |
| The rest, with a storage node and a gateway cut off | | | 15, 194 | |

Small clients had been using each cut-off gateway. In the last row, the first 30 s had a p99 of 143 ms. One later stall of up to 5.7 s
was not explained, nor was one of 15 s in the second row. No query was refused, and all 19,012 answers matched the full reference.
The handshakes cover each whole run, and
pass through the tunnel on the gateway's only core.

**Clients drove large queries from gateway to gateway.** A gateway that starts a large query answers health checks
later than an idle one, so the client left it. The resumed query then contacted all 600 nodes, which made the next gateway
slower still: about 1,000 moves for 600 large queries. A gateway now sends a progress frame when a large query starts, after which
clients rely on the stall timeout alone. The build with this fix was not ready, so the last three rows emulate it: the
benchmark's large clients stopped probing at the first response byte.

Throughput is still half of the 114 to 133 GB/s of release 0.1.0, on other machines. The cause is not known. A storage machine was
47% idle, and spent 6% of its time in the threads of large tasks and 32% in the kernel.

| Cost | Idle | Under load |
|---|---|---|
| An etcd member | 0.5 cores | 0.5 cores and 276 MiB; 2.3 cores at its peak |
| The process of a witness | 6 to 10% of a core | 13 to 20% |
| That of another storage node | 1% | 17% |
| That of a gateway | 2% | Up to 12%; the tunnels and stolen time take up to a further 70% |

The first 472 nodes and etcd were launched within 3 s, and all served 3 s later. `cluster status` showed all 603 as ready
47 s after the launch of the remaining 128, at its seventh try; what the earlier tries lacked was not recorded. No node exceeded 81 MiB.
Gateways logged 19 failed lease renewals in the last run.

## The three limits beyond 1,000 nodes

| Limit | Evidence | Decision |
|---|---|---|
| One coordinator thread | At least 0.94 in the simulation at 1,000 nodes. With 15 ms tasks on 128 machines, reports reached it in bursts 25 to 70 ms apart, and nodes ran out of tasks. Its machine spent more time in the kernel than in all processes. | It matters for short tasks, but as packets, which further threads would not save. Dispatching runs needs fewer; the thread stays. |
| Connections and detection time grow with the storage nodes | A gateway with all connections used at most 69 MiB. Small queries hedge without waiting for detection. | Stays. The first handshakes matter, so gateways now keep the connections. |
| Quadratic watch events | See the start above. | Stays. |
