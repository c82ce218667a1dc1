# Admission without a central process

## Problem

Slots, per-user limits and fairness must hold across gateways, but no single process may be on every
query's path, and a reconnecting query must be admitted while etcd has no quorum.

## Options

These were compared by reasoning and arithmetic; only the last was built.

| Option | Why not, or why |
|---|---|
| Slots as etcd keys with leases | A failover takes 1 to 3 s, beyond the 1 s for a decision, and a resumed query would need a quorum. |
| One elected admission server | It is on every query's path, and electing it needs etcd. |
| Gossip of per-user counts | 200 gateways need 40,000 messages per round, and limits are exceeded between rounds. |
| Limits divided by the gateway count | A limit of 16 over 200 gateways is 0 or 200. |
| Local slots, and a ledger per user on the gateway that the name hashes to | One round trip per large query, and one message per second for each pair of user and gateway. Limits are exact while the ledger answers. |

Slots protect memory and are local, so they need no agreement. Per-user limits protect fairness only,
so they fail open: after 300 ms without an answer, a gateway counts only its own queries.

## Details that the overload scenario forced

- Three 256 MiB gateways accept 360 queries. When one dies, its 120 clients reach queues that are
  already full, yet every accepted query must complete. The first rule let a request with a cursor
  fill the queue to twice its length, on the wrong guess that those clients would spread evenly. They
  all moved to the next endpoint in the list, and 9 of 400 queries were refused after they had been
  accepted. The limit is now twice the sum of slots and queue, a refused reconnection is retried,
  and the command line client shuffles its endpoints.
- Ordering by running count and arrival time lets a user with a long backlog take each slot that
  their own query frees, since their count is then 0 again. Users with equal counts take turns
  instead.
- A small input can have a large output (upsampling), which would hold a small slot for minutes.
  The class therefore also bounds the largest stream.

## Known cost

A gateway can queue a query while another has a free slot. Clients pick gateways at random, and the
share of at least 4 slots makes this rare: 40 queries on 200 gateways put five on one of them in
about 0.04% of the cases.

At first, queued queries did not move between gateways. After a failure, one gateway was seen with 56
queries queued while the other was idle. A gateway with a queue now polls one other per tick and tells
some clients to move. The hint names no address, because clients may know gateways by other names. A
client can therefore reach another busy gateway, and moves at most 4 times.

## Measurements

Four storage and three compute nodes of 256 MiB on one shared 8-core machine. 400 queries of 88 MB
from 300 users arrived at once, and one gateway was killed after a second. All 364 accepted queries
completed, with identical bytes for equal computations, and 36 were refused. The slowest decision took
0.23 s, and the highest peak resident memory of the surviving nodes was 73 MiB. In 20 cancellations of
a job with a stalled client, all of its reservations were free after 0.10 to 0.18 s.

## Decision time under overload

The slowest of the 400 decisions of `./run bench overload` took 1.01 s. Each query asked etcd for its dataset's latest
version, on one of four planning threads: 33 round trips in a row on a saturated machine. A lookup that began after a
query arrived is as current as its own would be, so queries now share them. The next run gave 0.61 s, with a
median of 0.50 s; other changes lie between the two runs. The time includes the Python clients' threads and TLS
handshakes on the same 8 cores.

## A query that was admitted and then exceeded a work pool

Admission compared the planner's estimate with the pool, but a worker also reserves 3 MiB for each stream end, its
thread and, if the plan pool is full, the plan. Both now use one function, and each kind of node is compared with the work
that it can get. The estimate covers one uncut task, so tasks and cuts are examined individually near the limit. In 700
random queries, the largest demand was 2.06 times the estimate plus one window; hence the threshold of a third.

| 700 queries on 64 MiB nodes | Completed | Refused | Admitted, then failed |
|---|---|---|---|
| Before | 551 | 124 | 25 |
| After | 547 | 153 | 0 |

Four queries that had completed are now refused: they exceed the pool with their plan, or with a cut that they may
take. At 80 MiB, the same 643 complete before and after.

## A moved query at a full gateway

The independent check killed one of two 64 MiB gateways under six running queries of 3,000 points each. Two failed:
the other gateway's `request` pool was full, and its 429 had no retry time, which clients take as final. A plan that
fitted neither the plan pool nor that pool got 503, which clients give up after 60 s.

Both refusals now carry a retry time, and a query that was accepted before waits without a limit, as it would in a queue.
All six then completed. Releasing the parsed body's reservation early was rejected, because a queued query is planned again
from its text.

A job without an id, such as an OPeNDAP read, cannot move to another gateway. It used to end, like the others, when two nodes were
silent for half a second, which packet loss alone caused in 2 of 14 reads. It now waits for half of the unreadable timeout.
