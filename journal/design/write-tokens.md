# Conditional writes, ownership and restore

## Problem

Clients resent writes to another gateway with no precondition. A `dataset delete --purge` that had
waited in a paused gateway deleted the dataset that was ingested afterwards, and a retry of a
deletion that had succeeded reported `not_found`. The check of units was only in the client.

## Options for the precondition

The choice was made by counterexample, not by measurement; only the last option was built.

| Option | Counterexample or cost |
|---|---|
| `If-Match` with each record's revision | A deleted user has no record, so add, delete, late add succeeds. A retry cannot tell its own write from another's. A filter's name is known only after the server has inspected the code. |
| Idempotency keys alone | A request whose client gave up was never recorded, so it still runs after later writes. |
| One revision for the whole catalog | Every append anywhere fails every other write. |
| A deadline in each request | Needs synchronized clocks, and a later write can precede the deadline. |
| **A token (etcd revision and random id) and a log key per resource** | One more HTTP request per command, and one key with at most 32 receipts per resource, which only writers read |

A write that changes nothing is logged too: otherwise `user revoke` of a revoked user would not
exclude an earlier, delayed `rotate`. The plan is computed before the log is read. In the other
order, a duplicate that commits in between makes the plan fail with `not_found`.

Beginning an ingest could not simply require an unchanged log, because the parts of `--part I/N`
begin at once. Joining an open attempt undoes nothing, so it is exempt. A commit may come days after
its token, so its precondition is its open attempt. Both still extend the log, which refuses a late
`abort` or `delete`.

## Requests without a token

Refusing them (428) would break every curl script, and a redirect to a URL with a token makes curl
without `-L` exit with status 0 having done nothing. The gateway instead reads the revision itself
and then checks that the client is still connected and that the kernel received the request less
than a second ago. That covers a paused gateway. It cannot cover a proxy or network that delivers a
request long after its client has given up, so the manual asks for the token when writes are retried.

## Other decisions

- A purge can end more records than one transaction holds. It therefore sets `purged_version` and
  `abort_count` in the dataset's record, and anyone may remove the ended records later.
- Ownership belongs to versions. Owning the name would either block it for 7 days after a deletion
  or let its next creator purge the previous owner's versions. Datasets without a recorded creator
  belong to administrators: giving them to the next user who appends would let anyone take them.
- Only discarded versions are kept for 7 days. Every node caches each retired record (up to 2 KiB),
  and keeping those of appends as long would multiply that by 7 while protecting no data.
- Synthesis is a request of its own before the commit. The client repeats both if a node fails in
  between.

A new kind of change (removing steps, tags) is a function in `catalog/dataset_changes.h` and a
route that passes it to `write_dataset()`. One that writes files adds its rule to
`IngestOpener::open_attempt()`.
