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

## Speed with doubles in shared memory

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

The rate ratios were 0.57 for the gradient and 0.28 for the time mean, on the loaded machine.

## Packed batches

The node now copies packed values and bitmaps, with missing cells zeroed, for several time steps per
request. The host decodes small blocks, so the ABI is unchanged. CPU seconds for 512 days at a load
average of 40: the registered mean fell from 1.56 to 0.89 (built in: 0.42), the gradient from 2.3 to 1.9.

Nanoseconds per cell of the mean in one process, with AVX-512. The built-in kernel took 0.21 during the
first two measurements and 0.18 during the others; the node's copy adds 0.04.

| Variant | Decoding and filter |
|---|---|
| Blocks of one row of 600 cells, 4 steps per batch | 0.47 |
| Blocks of four rows | 0.39 |
| Two rows, plane pointers built once for all steps | 0.26 |
| The same with 8 steps per batch | 0.24 |

Rate ratios on 2 GB and 8 AVX2 cores at commit d81e700, with other benchmarks on the other 24 cores. Each
row changes one setting and is one invocation. The built-in time varied by 15% between them.

| Variant | Gradient | Time mean |
|---|---|---|
| Batches of 1 MiB, output copied in 8,192 cells, both sides bound to one core | 0.73 | 0.55 |
| Batches of 256 KiB | 0.74 | 0.52 |
| Batches of 512 KiB (kept) | 0.80 | 0.56 |
| Batches of 2 MiB | 0.69 | 0.49 |
| Batches of 4 MiB | 0.67 | 0.49 |
| Output copied in 2,048 cells (kept) | 0.82 | 0.59 |
| No binding to a core (kept) | 0.79 | 0.62 |
| Blocks of 8 rows per halo cell instead of 16 | 0.77 | 0.57 |
| The three kept changes, on an idle machine, at commit fb7a143 | 0.77 | 0.59 |

The gains did not add up, so part of each was noise. The reader also became faster between the two
commits, which lowers the ratio.

## What remains

Milliseconds of CPU time for the mean of 2 GB, from `perf` on the loaded machine at commit d81e700:

| Part | Built in | Registered |
|---|---|---|
| Filter | 297 | 405 |
| Decoding to doubles | | 257 |
| Copy to shared memory | | 124 |
| Starting and ending 37 processes | | about 260 |
| Round trips | | about 180 |
| Total, with reading and partials | 953 | 2,210 |

The goal allows 240 more than the built-in filter, so no single change reaches it. Not built:

- An ABI with packed inputs. By a count of instructions, a compiler-vectorized loop that also decodes
  saves only one store and one load. A mean that adds the packed integers would save about 550, but
  would no longer be the same filter.
- Fewer process starts. 16 would suffice, but the `filter` pool keeps only two idle processes per node.
- Reusing the shared memory of an ended process, whose pages are about half the cost of a start.

## Memory and cancellation

A host has 5.8 MiB of address space, of which 3.4 MiB were resident. Those pages are shared, but a sum of
resident sizes counts them in every process, so every process now reserves them. The cost is that a
task no longer fits on a node of 64 MiB. The `filter` pool counts one image as part of the node's
overhead, because the node maps the same libraries; that lets the smallest node register.

The first cancellation test passed for `process` and failed for `merge`: the combiner never cancelled
merges. Hung merges also occupied the bounded merge threads of all large queries, and now have their own.

## 40 concurrent queries

A process may serve only one query, and the `filter` pool holds three idle ones, so most tasks of 40 queries need a
new process. Keeping one per query would take 300 MB per node. Starts were therefore made cheaper, not rarer:

- A fork server has the libraries loaded and the seccomp policy compiled. It never maps code or data. With
  `CLONE_PARENT` its forks are the node's children, as before.
- A new process takes the zeroed shared memory of the idle one that it displaces, and a sealed code file of any live one.
- Without a wait for its code, a task can stay in a shared scan, so registered filters joined them in 29e441d.
  **That was removed again, after the measurements of 0.52 and more.** A node crashed under 40 queries: a scan's leader runs its
  followers' filters, and a call of more than 20 ms detached it in the middle of that. Staying in the scan instead would let
  a hung filter delay other users. Sharing needs a way to leave a scan within a buffer.

Without sharing, one run on the busy 8-core machine gave **0.42** of the built-in rate, with 42.7 against 20.9 CPU seconds.
Before any of these changes it took 42.2 against 20.0, at a quarter of that load, so the cheaper starts have no proven gain.

With sharing, the main job of `mixed`, ending with a registered instead of the built-in mean, went from 0.47 of the built-in rate (busy
8-core machine) to 0.52 there, under `perf`, and **0.69** on 8 cores of the 32-core machine. The changes were not timed separately.

Batch sizes of a reducer on that machine, as rate ratios, one run each beside other benchmarks. All prefetch the next step's rows.

| Largest batch | Mean alone | 40 main jobs |
|---|---|---|
| 128 KiB | 0.42 | 0.65 |
| 256 KiB | 0.57 | 0.62 |
| 512 KiB | 0.60 | 0.64 |
| 1 MiB, with blocks of half the size | 0.62 | 0.66 |
| 2 MiB (kept) | **0.67** | 0.69 |
| 4 MiB | 0.63 | 0.67 |

Both miss 0.8. The 40 queries use 51 instead of 32 CPU seconds. They decompress 49 instead of 34 GB, probably because
each member of a scan reserves about 10 MB more. They move twice the bytes between nodes. Fresh shared memory takes about
5% of the profile, since the members of a scan start together and find only three idle processes to displace. For the mean
alone, the copy, the decoding and the filter's loop are three passes where the built-in kernel has one. Not built: a cache
of shared memory without processes, and an ABI whose blocks have several time steps, which would keep the state in registers.
