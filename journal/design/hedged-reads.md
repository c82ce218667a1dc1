# Hedging remote reads

## Problem

A task reads halos, and a task on a compute node reads everything, from other nodes. A paused peer
must not delay each of those reads, and a lease takes 5 s to expire.

## Options

- Hedge every read after a fixed 250 ms. A paused peer then costs 250 ms per read, and a saturated
  disk has its reads duplicated on the other replica. Rejected without building it.
- Hedge on evidence. After 100 ms without a reply, send a probe that the peer's event loop answers.
  Without an answer in 150 ms, ask the other replica, and try the peer last until a probe succeeds.
  A peer that answers probes is only busy, and is hedged after 2 s.

The second was chosen. Fifty reads with the preferred peer paused, and the return to it after it
wakes, take 291 ms in all and send one hedge.

## The serving side

A reply holds its memory until the socket takes it, so a paused reader could hold the whole read
pool until the transport's timeout. Each peer has a bounded number of requests in service, sized to
about a third of the pool, and its other requests wait without a reservation.

## Congested links and two silent replicas

The independent check found two faults in the rule for giving up, which was 3 s of waiting and one probe that was
150 ms late.

- On a 25 Mb/s link with 12% loss, slow reads met that rule although both replicas worked. Each read slower than 2 s
  was also sent twice, and abandoned replies still crossed the link: 527 MB for 65 MB of results. Ten of 54
  queries failed with segments reported as unreadable.
- With two paused nodes, every read from them held a work slot for 3 s. Eight queries with an
  `unreadable_timeout_seconds` of 4 took up to 99 s to fail.

A read now fails once its peers have answered nothing for 3 s, counted across reads. A responsive peer is hedged after
three times the mean response time of all peers, and at least 2 s. [final-check.md](../measurements/final-check.md) has the repeated runs.
