# Eight relays talk to etcd

## Problem

With three members of two cores, 400 nodes did not finish starting, and a short pause of etcd left it saturated for good. A read was
abandoned after 350 ms, which closed its TLS connection. A failed refresh cancelled a healthy watch, and each recovery read all keys
four times. Each expired lease sent events to every node. The members spent about 3 ms of CPU time per request, so 0.3 cores each
allow 300 requests per second, and 1,000 nodes send 670 renewals alone.

## Options

| Option | Outcome |
|---|---|
| Only tune the client | Not enough, by the count above. A registration would still cost 1,000 events, and a start a million. |
| Relays renew each follower's own lease | Not built. etcd's gateway takes one renewal per request, and a pause would still end 1,000 leases. |
| Relays elected in etcd | Not built. A new node needs etcd to find them, and a pause of etcd ends their terms together. |
| **Relays in the configuration, like `etcd_endpoints`** | Chosen. A follower needs no request to etcd to start. The cost is a new `cluster init` when relays are removed. |

A cluster of up to 16 nodes has no relays, and a follower without a relay behaves like one of its nodes. Half of the cluster
simulation's seeds have one or two relays.

## Design

- **Changes.** A follower polls for the entries after its revision. The response has a digest of the relay's whole state, so the
  result is exactly a state that etcd has had, or else the follower asks for more. Gateways copy from witnesses in the same way. A
  placement map travels as a zstd patch: under a tenth of its size for the exclusion of one of 400 nodes.
- **Rollbacks.** A follower compares its label with the relay's state once per watch of that relay, as other nodes do with etcd.
  It declares a conflict only from etcd's own state, and then stops following. The lease protocol is unchanged.
- **Liveness.** The keys of a relay's followers share one lease of 7 s, and one transaction changes up to 120 of them.
- **Other requests** pass through the relay, four at a time. Equal reads share one call.
- **A second transport.** A node accepts no connection before it has a catalog, so a follower dials from a transport of its own.

## The loops

| Loop | Change |
|---|---|
| Timeouts caused handshakes | A client's timeout is four times the service time, doubles with each failed round, and persists across calls, as does its jittered backoff |
| A refresh made etcd read all records | It reads `catalog/head`. It therefore no longer covers expired leases, which are only hints. |
| A failed refresh ended the watch | Only a watch that lags behind reads is replaced. It continues from its revision. |
| Four full reads per recovery | Beyond 16 pages, a node compares the 16 newest pages, the liveness keys and the key count. A second member still confirms each read. |
| Reports to all members each second | Only to a member whose start guard has answered, at most 100 per second from all nodes |
| All nodes reported after each placement change | Only those whose groups have changed |
| Idle garbage collection and report checks | Only after a change of the files or records, or a new watch |
| A slow holder of a blob made each node ask all nodes | The search ends at the holders and gateways |
| All nodes dialled the witnesses at the start | Storage nodes spread those polls over 20 ms per node |
| Expired leases and 1.5 s of silence excluded nodes | The controller and a commit first ask the node again, and wait 5 s. The controller keeps it only [if its groups are complete](../bugs/node-without-lease.md). |

The comparison of 16 pages assumes that an equal recent entry proves a common history before it. A fork is missed only if
a late copy of the last transaction gets its former revision, and 16 other pages changed after the lost write, and the key count is equal.
The changes were not measured one by one.

## Measurements

`./run bench control-plane --storage 120 --compute 30`, with 0.3 cores per member. The 32-core machine had a load average of 100 to 140
from other work, and each figure is one run. The manual has [the table](../../docs/operations/scaling.md#the-catalog).

| | ddc321e | Relays |
|---|---|---|
| A new cluster | Not started after 120 s | `healthy` after 8 to 11 s (five runs), for 1,300 to 1,500 requests and 2,000 to 2,300 events |
| Storage nodes, of 30, with a connection to a paused etcd (`test_catalog_relays.py`) | 30 | The relays, and an occasional probe |
| Placement changes during the first ingest and all faults | | 0 |

Nothing was run with more than 150 nodes. What grows with the nodes is one registration, one mount record and one replica report
each per start, about 10 requests, and the idle watch of each gateway. From 100 to 150 nodes, the idle load stayed at 39 requests per second.
With 100 gateways it was 88, mostly their probes of the members, whose interval grows with the cluster. A start after a power cut cost
etcd 5.3 CPU seconds with 100 nodes and 7.7 with 150, which extrapolates to about 50 with 1,000, or 8 s of six cores.

## What stands in the way of a p99 of 2 s

A write is a chain of about ten etcd calls and a publication. A paused leader costs its election, and a transaction that was sent
meanwhile waits for the timeout of 1.5 s. A paused relay costs its followers 1.25 s, and a paused gateway costs each write 1.05 s
until its lease record is replaced, about 6 s later. No write failed.

## Garbage collection opened a connection to every gateway

At 10 writes per second on [1,000 nodes](../measurements/catalog-on-separate-machines.md), handshakes took 44% of a machine. A pass of the collector needs a complete
publication of its catalog. While clients write, the last one is nearly always still in progress, so each storage node published by itself, and a publisher notifies
every gateway. That is up to 160,000 connections, and 27 further publications per second.

A node now accepts the completion of any later publication in its chain, and waits for one. If none has begun, it publishes after a random delay of up to 10 ms per
node and 4 s. The delays have an exponentially growing density, so few nodes publish before they see the first one's. The pass holds the replica checks up for at most 8 s more.

| 48 storage and 12 compute nodes, 10 writes per second for 25 s, a pass every 5 s; one run each on a busy machine | Before | Now |
|---|---|---|
| New connections of storage nodes, of 576 possible | 462 | 41 |
| Requests to etcd; CPU seconds of the cluster | 7,716; 72 | 6,761; 62 |
| Median and p99 of a write, ms | 98, 256 | 120, 301 |

That cluster was not saturated, so it shows no gain in latency. **Whether 1,000 nodes now reach 2 s is not measured.** A storage node whose poll of the witnesses times out still
polls all gateways, which can start a smaller storm under overload.

## Failures and wrong guesses

- A refresh first waited 5 s before it gave up a watch on a paused member, and followers got changes only with their relay's check each
  second. The p99 beside a paused leader was 3.7 s.
- A transaction that had timed out during the election was repeated at the paused leader. Skipping that member lowered the p99 from 3.0 to 2.4 s.
- One successful probe of etcd first ended the following. That happens whenever etcd returns during a probe, so two are needed.
- The first "rack" of the benchmark had consecutive ids, and 155 of 263 writes failed at the witnesses' timeout. Without declared racks,
  the first nodes that register become the witnesses, so it probably held three of them.
- The cluster simulation does not replace `pthread_mutex_clocklock`, so a `std::timed_mutex` hangs it.
- With tiny pages and responses, so that the partial reads and the log ran in the simulation too, 358 seeds had no violation.
