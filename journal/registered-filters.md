# Registered filters

Problem: run researchers' native code on every node, confined from its first instruction, at 80% of
the rate of a built-in filter.

## Loading code without file access

`dlopen` runs constructors before it returns, and needs `openat`. A policy that is tightened after
loading would let constructors open files. The host therefore installs its final seccomp policy
first, with every refused call raising `SIGSYS`. The handler answers the loader's one `openat` with
an inherited memory file. The kernel never runs a call that takes a path, so a filter that subverts
the handler gains nothing. The same handler names the refused call in the error.

## The ABI

Planes of doubles with NaN, in place of packed columns and bitmaps, keep filters short. The
conversion also overwrites the stale bytes in missing and padding cells. A filter returns no sizes or
indices, so its output cannot be misshapen, and the node copies values before it validates them.
Declarations are read once, at registration; planning runs no user code.

## Speed

CPU seconds of all nodes and their children for gradient and time mean, on 8 heavily shared cores.
Repeated runs differ by up to 25%.

| Variant | Input | Built in | Registered |
|---|---|---|---|
| 96 Ki values per call | 3 x 256 days | 2.3 | 3.5 |
| 256 Ki values per call | 3 x 256 days | 2.2, 2.4 | 4.1, 4.4 |
| 96 Ki, output passed on in 2,048 cells instead of 8,192 | 1,461 days | 3.8, 4.5 | 6.7, 8.0 |
| 96 Ki, 8,192 cells, `SOCK_SEQPACKET` (chosen) | 1,461 days | 3.2, 4.1 | 5.4, 5.6 |

- Larger calls were expected to help, but exceed the 1 MiB L2 cache.
- Process starts were suspected, wrongly: 92 tasks used 9 processes.
- On a stream socket, a reducer's host blocked about twice per call.
- A round trip costs 23 µs of CPU time, of which 7 µs bind both sides to one core. The binding is
  meant to avoid wake-ups of idle cores with cold caches; it has not been compared on an idle machine.

The goal is missed. Untried: passing packed values, and several time steps per call of a reducer, so
that its state stays in cache.
