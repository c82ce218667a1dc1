# The cached catalog

[catalog-relays.md](catalog-relays.md) has since replaced the refresh and the watch of every node, and
[catalog-memory.md](catalog-memory.md) the memory estimate.

## Problem

Queries must run, and nodes must restart, while etcd has no quorum. Yet a query that follows an
acknowledged ingest must see it at any gateway, and 1,000 nodes must not overload etcd.

## Options

| Option | Cost at 1,000 nodes | Outcome |
|---|---|---|
| Read etcd for every request | Every request fails without a quorum | Rejected |
| One watch per kind of record | About 5,000 TLS streams and threads; datasets and placement at different revisions | Rejected |
| One watch of one prefix, saved to a file | 1,000 streams; one revision for all records | Chosen |

A refresh asks etcd only for the keys that changed after the cached revision, and for the key count.
A copy that has every put and no extra key has every deletion too. After a failed refresh, queries
skip the check until the watch thread reaches etcd again, so an outage costs one second once.

## Failures and wrong guesses

- The first design recognized a rebuilt etcd by its cluster id. That id derives from the peer URLs and
  the cluster token, so it is the same after all members are emptied, and garbage collection would have
  taken the empty catalog for deleted datasets. The catalog now holds a random identity, which nodes
  compare with their saved copy and a restore writes last.
- At the log level `warn`, etcd 3.4 writes a line for every gateway request with a client
  certificate. The generated configuration uses `error`.
- Replacing an emptied member right after the cluster has started takes about 5 s, because etcd refuses
  changes until its members have been connected that long. `strict-reconfig-check` stays on.

## Idle cost

With 120 nodes of 64 MiB on one loaded 8-core machine, `cluster up` took 3.5 s and `cluster status`
0.2 s. Each node had 19 MiB resident, of which 3 MiB were private. Idle, the three etcd members used
0.38 cores for lease renewals every 1.5 s and watch notifications every 2 s, and the nodes 0.29 cores,
over half of it in the watch's 50 ms cancellation poll.

## Memory

The cache had no share of the budget. Peak resident memory of the largest of three idle nodes of 512 MiB, over a restart
and one small write, in one run each:

| Catalog | Peak |
|---|---|
| One dataset (without the restart) | 27 MiB |
| 4,000 dataset records of 243 bytes | 64 MiB |
| 40 records of 50 KB, with long access lists | 70 MiB |

That is at most 4 KiB per record and 24 times its size. The shares of etcd's JSON, the parsed `DataSnapshot`s, the
saved copy and free heap pages were not measured.

| Option | Outcome |
|---|---|
| Reserve it in a pool | Rejected: admission assumes the pools' full sizes, so accepted work could wait for ever |
| Refuse new records at a limit | Not at the block cache's size: default nodes would refuse ingests at about 2,500 records. [U14](../bugs/u14-catalog-size.md) added a higher limit. |
| Subtract it from the block cache | Chosen. It covers 27 MiB of a default node, and a larger catalog is still outside the budget. Unfinished plans count against the same share. |
