# Memory of HTTP requests and responses

## Problem

Three defects had one cause: the `request` pool held memory whose lifetime a client controls.

- A query kept the reservation of its parsed body, then waited in the same pool for its description. One track
  of 50,000 rows waited for itself forever.
- A body was reserved before it arrived, so three uploads of a byte per 5 s blocked every other user.
- Other responses had no reservation. 120 readers of a 1 MB attribute took a 64 MiB gateway to 269 MiB.

## Options

| Option | Assessment |
|---|---|
| Reserve body and description together | Not built. The description's size is known only after planning, and a queued query would keep about 40 MiB. |
| A body timeout, and half of the pool per user | Not built alone. The largest query would need a pool of 90 MiB, and two users could still fill it at the minimum rate. |
| A streaming serializer for each route | Not built. A new route can forget it. |
| Spool what waits for a client; reserve only what a processor is working on | Chosen. |

An exchange has one reservation. Growing it releases it first, so the interface cannot wait while holding. While
the reservation is held or awaited, writes do not block: what the socket refuses goes to a spool. `send_response`
always works like that. Spools use the `spool` pool while half of it is free, and otherwise unlinked files, of
which a user gets half. Waiting users take turns.

The HTTP layer cannot know the size of a response before it is built. It reserves 12 times the route's largest
response so far, which needs nothing from a handler. That misses the first burst: with this rule alone, 120
simultaneous first requests for the 1 MB description still reached 80 MiB. Routes whose responses grow with a
dataset therefore also declare a size.

## Pool sizes

A description holds the query text twice, and version 1 of the stream fixes that. The largest track needs about
41 MiB for it, against a pool of 20. The largest registered reducer needs 31 MiB to merge, against 22.6. Both pools
now grow with the memory above about 256 MiB, so smaller nodes keep their work pools.

The plan estimate of 8 bytes per query byte refused queries above 3 MB. It mixed the parsed document, which
exists only during planning, with what the plan keeps. They are now counted in their own pools.

## Every wait for a pool

| Pool | Waiter | Holds meanwhile |
|---|---|---|
| `request` | An exchange; a thread that serves a plan's input | Perhaps a plan, for which no holder of `request` waits |
| `planning` | A planning thread, after releasing its part | Its exchange's `request` memory |
| `plan`, `spool` | No thread. A worker waited 200 ms for `plan` while it held another dataset there; it now retries. A queued query polls without a plan. | |
| `filter` | A merge or a registration | Partials, or the library. The timeout of 30 s failed accepted queries, and is gone. |
| `ingest`, `read` | One reservation per upload, copy, merge or read | Nothing in the same pool |
