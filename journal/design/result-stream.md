# The result stream and the cursor

## Problem

Two clients, one in pure Python, must receive each buffer exactly once from gateways that may die or
pause, and must write the same CF dataset.

## Decisions

- **Checksum.** Python's standard library has only `zlib.crc32`, measured at 2.6 GB/s on 1 MiB blocks:
  half a core at 1.25 GB/s. `google-crc32c` gave 19.6 GB/s and `crc32c` 15.6 GB/s. The frames use
  CRC-32C, which the nodes already have, and the package depends on the first.
- **The gateway sends a finished CF description,** not the planner's schema, so the rules for bounds,
  scalar coordinates and attributes exist once. A test shows that five output paths are identical.
  Coordinates are binary, since a 0.1-degree grid has 16,200 of them with bounds.
- **The cursor holds ranges and prefixes.** Buffers of a segment arrive in order, so its size follows
  the number of open segments. A prefix's hash is computed from frame checksums, at no further pass.
- **Paused or slow.** A fixed 1 s timeout would abandon each gateway of an overloaded cluster in turn,
  and a long one would make a pause expensive. Heartbeats every 200 ms and a timeout that doubles from
  1 s bound both costs. Eighteen 2.5 GB transfers at loads of 9 to 48 on 8 cores had no reconnection.

## Wrong guesses

- A random first gateway is not enough. With a fixed order after it, all clients of a dead gateway
  moved to the same one. Each client now shuffles the order.
- The IOOS checker was expected to accept the one-dimensional bounds of a scalar time, which CF
  section 7.1 prescribes. It warns. The bounds stay, because they state the averaging period, and
  `harness/cf_checker.py` ignores that one message.
