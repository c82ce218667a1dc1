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
