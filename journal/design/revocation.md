# Revocation without a dependency on etcd

Replaced by [one lease for the whole catalog](catalog-freshness.md).

## Problem

Nodes checked tokens against their cached catalog. A gateway that was paused or cut off from etcd
accepted a revoked token, and ignored a new access list, for as long as that lasted. Yet a client must
be able to reconnect to any gateway while etcd has no quorum. A gateway that cannot reach etcd cannot
tell these two situations apart by itself.

## Options

| Option | Revoked token | While etcd has no quorum | Outcome |
|---|---|---|---|
| Read the user from etcd for each request | Refused | Every request fails | Rejected |
| A lease from etcd, and a signed admission ticket in the cursor | Can repeat its admitted queries at a cut-off gateway | Resumes work. New queries, job control, OPeNDAP, the lazy xarray backend and Prometheus fail. | Rejected; it also changes the cursor in two clients |
| A lease from a majority of all nodes | Refused | Everything works | Rejected: 1,000 requests per renewal at 1,000 nodes |
| A lease from a majority of five storage nodes, or else from etcd | Refused | Everything works | Chosen |

Only the last was built. A change is acknowledged when half of the witnesses (rounded up) have it, and
a renewal needs a majority, so the two sets intersect. If any member has not answered, the change also
waits for one lease duration. The guarantee is therefore exact, not merely bounded.

## Details that mattered

- Witnesses return a digest of the rules, not only a revision. Revisions differ between current nodes, and
  start again after a catalog restore. The digest covers the list of witnesses, so a gateway with an
  outdated list gets no approval from a witness that knows the new one.
- The witnesses are asked before etcd. The other order would stall requests for a second in each
  leader election, and add a range read per node and second to etcd.
- A lease is renewed by the request that finds it expired, so an idle cluster sends nothing. It starts
  before the renewal's first message, so a pause in between cannot extend it.
- A witness that starts from its saved catalog does not vote until it is confirmed itself. The file is
  written asynchronously, or may come from an old disk.

## What it costs

- Users are refused while etcd has no quorum **and** most witnesses are down or have restarted at
  once. With two storage nodes, one is enough. The root token still works.
- If etcd loses its quorum in the milliseconds in which a change of the rules is being delivered, a
  gateway without it refuses users if most witnesses have it. The first version required equal digests,
  and the independent check locked out all gateways in 1 of 10 trials under a stream of `user add`.
  A witness now also confirms a later revision, within one epoch that each restore renews. Copying the
  newer rules from a witness would close the rest, and is not built.
- Not covered: a gateway and a majority of its witnesses are cut off together, and the operator then
  replaces those witnesses by adding or removing storage nodes.

`tests/test_revocation.py` covers partitions, a pause, stale disks, and a resume without etcd and one
node. No existing fault test was changed.
