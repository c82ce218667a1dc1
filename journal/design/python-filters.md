# Filters in Python

Problem: a user's own algorithm ran near the data only in C or C++, with the role `register`, and never saw a whole series. The day
of the annual maximum therefore downloaded the whole input.

## Where the code lives

| Option | Outcome |
|---|---|
| Register each function in the catalog | Not built. Versions are permanent, so a notebook would fill the catalog; expiry would need every job, cursor and saved dataset as a root of garbage collection. |
| **The library is a parameter of the filter `apply`** | Chosen. A library has 5 to 30 kB. Cursors, detached jobs and saved datasets already keep the query text, within existing limits, so none of them changed. |

The query also states the declaration, so planning still runs no user code. A false one can only make the library fail in its sandbox. The
node hashes the code itself, because processes share loaded code by that hash.

Any reader may `apply`. The sandbox was already written for hostile code, but more people now reach its system calls, so an
operator can restore the old rule with one setting.

## From Python to a library

- **Numba runs in a new interpreter.** In the caller's process, its IR was already optimized for the client's processor, with AVX-512 masks and
  `llvm.x86.atomic` calls, and depended on what the user had compiled before. A cursor continues in another process only if the library has the same
  bytes. The start costs about 0.5 s of the 0.7 to 1.1 s that a one-line function takes, so libraries are cached on disk, by the function's
  bytecode and the values of its globals.
- **A linker of 150 lines** turns LLVM's object into a shared library. llvmlite has none, and a macOS or Windows client has none for Linux. The
  alternative, a loader of objects in the sandbox, would have been a second format on the nodes. Only an x86-64 Linux client has been tested.
- **Numba's runtime is replaced by 200 lines of IR** inside the library, so stored queries do not depend on a Numba version on the nodes.
  Numba leaks arrays when it raises, and land raises in every cell, so allocations are listed and freed after an exception.
- **One instruction set,** x86-64-v2, instead of clones for AVX2 and AVX-512: equal instructions are the simplest proof of equal bits, and the
  rate below did not need more. glibc selects `exp` and `sin` by the processor, so the host exports the functions of `derive` instead.

Skipping cells without any valid value was rejected: `np.sum(sst > limit)` is 0 on land in xarray, and a function may fill gaps.

## Series

The node keeps the samples packed and transposes eight cells at a time into shared memory, so the host only needed rows that are series. Series
in the host would have saved no copy. CPU seconds of all nodes for 1,461 days at 0.5 degrees, on a machine with a load average of 30, where a
time mean took 0.5:

| Function | Python | C++ | Chunk reads |
|---|---|---|---|
| Arithmetic of one cell, then a time mean | 1.3 to 1.5 | 1.4 to 1.5 | 1 |
| `exp` of one cell, then a time mean | 5.9 to 7.0 | 4.3 to 4.5, with glibc's | 1 |
| Day of each year's maximum | 2.8 to 3.0 | 2.3 to 2.5 | 1.5 |
| Day of the whole series' maximum | 4.7 to 5.4 | | 2.8 |

In the third row, Numba's `nanargmax` was 37% of the samples, the kernel 27% (remote reads and fresh memory), and the transposition 12%.
The reads of a whole series grow with its length, as in [exact percentiles](exact-percentiles.md), and an arbitrary function has no radix
selection to avoid that. A function that keeps the axis `level` runs once per level, because a region has one level.

## On idle cores

Three runs at commit 53eedcd3 on 8 cores of an idle 32-core machine, with `"cache": false` and verified answers. Times exclude the compilation, about
1 s once per function, with which the small study would be slower than xarray.

| Query | Seconds | Compared with | Its seconds | Ratio |
|---|---|---|---|---|
| Arithmetic of one cell and a time mean, 2 GB | 0.55, 0.49, 0.65 | C++ with AVX-512 | 0.55, 0.50, 0.65 | 0.99 to 1.03 |
| The same with `exp` | 2.79, 2.72, 2.74 | C++ with glibc's `exp` | 1.80, 1.88, 2.04 | 0.64 to 0.75 |
| Day of each year's maximum, 0.19 GB | 0.13, 0.18, 0.18 | Dask's `map_blocks` with `np.argmax`, on uncompressed Zarr with whole series in each chunk | 0.35, 0.48, 0.43 | **2.4 to 2.8** |
| The same, 1.9 GB | 0.72, 0.63, 0.62 | | 3.61, 3.95, 2.84 | **4.6** to 6.3 |

The target of 5 is missed on the small input, where the query's 0.4 to 0.6 CPU seconds keep only about three of the cores busy. Why was not measured.

## Nondeterminism

A repeated execution computed the frames that the gateway already had, dropped them, and sent the rest. Only a client's resumption compared them.

| Option | Outcome |
|---|---|
| Send the frames again, and compare them | Not built: it repeats the transfer, and looks like a stalled segment. |
| **Each frame carries the checksum of all earlier frames of its execution** | Chosen, for chains with user code. The coordinator keeps four bytes per segment. |
| **Run a sample of blocks twice** | Chosen too, because the first check sees nothing without a fault, or behind a reducer. Different initial outputs also reveal unwritten cells. |
| Run every block twice | Not built: half the rate, and it still misses a value that is constant within a process, such as an address. |
