# 1,000 nodes on separate machines

## Questions

1. Do three etcd members of two cores carry 1,000 nodes through a start, a pause, starvation, and the loss of a member or a rack? One machine
   holds only 150 processes, whose load spoils the members' latency. Twenty machines of four cores with 50 nodes each are the least that can tell.
2. Do partitions fill a real client link, where each connection is limited and the network stack uses the client's cores? One machine only emulates
   that. The same machines answer it with eight gateways, before a run at full size depends on it.

## Method

800 storage and 200 compute nodes of 256 MiB with TLS, 50 on each of 20 virtual machines of four cores, each machine a rack. Three members of two cores, and a
client of eight. Traffic passes through tunnels that use the machines' cores, with a round trip of 2 ms. `bench control-plane --observe` sends two small
queries per second, and changes access lists. **Each figure is one run, and a node has 0.08 cores,** so the nodes' own CPU time counts twelvefold.

## The catalog

| Case | Commit 3cd7158 | With decoded pages kept | Target |
|---|---|---|---|
| Power loss of all machines: first query; `healthy` | **83 s; over 120 s,** polled at all 200 gateways | 14.2 s; 25 s, polled at four | 15 s; 45 s |
| Idle, cores per member | 0.12 | | 0.3 |
| etcd paused for 60 s: first write afterwards | 9.6 s | | 15 s |
| etcd runs 10 ms in each 100 for 5 minutes: the same | 1.6 s | | 15 s |
| One write at a time, each at another gateway | 0.9 s | | |
| 3 writes per second: median, p99 | 2.6 s, 9.0 s at 200 gateways | 0.75 s, 1.7 s at four | |
| 10 writes per second | **15 s, 31 s; 30 of 201 failed** | **1.8 s, 8.6 s;** none failed | p99 of 2 s beside a fault |
| A rack is cut off for 20 s, at 3 writes per second | | 0.84 s, **5.0 s;** none failed | p99 of 2 s at 10 per second |
| A node's CPU time per write | 13 ms | 3 ms | |

No query failed, and no group moved in any case. A member never averaged more than 0.44 cores, so **etcd is no longer the limit; the nodes are.** The loss of a
member was not run, and the output of the first start was lost.

- **Pages.** Above 256 KiB the catalog is compressed, and every lookup and comparison decoded a page of 16 KiB into 200 allocated entries. The last 24 pages now
  stay decoded, and the members' records are never compressed.
- **Handshakes.** A gateway connects to all storage nodes after its first query, and to all nodes for `cluster status`. Polling all 200 gateways during a start
  thus made 113,000 connections on saturated machines. The two columns differ in that too, so the first row does not show the gain of the pages.
- At 10 writes per second, handshakes took 44% of a machine although only four gateways had clients. What opens those connections is not known.

## The client's link

Eight gateways and twelve storage nodes of four cores. Daily means at 0.04 degrees of 192 generated days at 0.01: 373 GB in, 31 GB out, 7.2 GB on the link.
The digests of the first and the last row were equal, and no connection was moved.

| Client | Connections | Seconds | MB/s on the link |
|---|---|---|---|
| Command line, without a disk; the first run | Automatic: 16 | 20.3 | 354 |
| The same | 8; 32 | 15.9; 15.7 | 452; 457 |
| Python, whose main process took 18 s of CPU time | Automatic: 16 | 27.8 | 258 |

Plain TCP gave 538 MB/s in the measurement of 0.2.0. The client's machine was 55% busy, and the host took another 14%. The whole run cost 49 core-hours.
