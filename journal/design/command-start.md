# Start-up of a command

## Problem

On the real one-day sample, `nearcut query` reached 0.76 of Numba's rate, and a small query was 1 to 6 ms slower than
in ab8f75c. In a profile of the client, the loader had 27% and the kernel 47%, much of it for mapping 55 libraries.
The project's own code had 4%. Three libraries pulled in most of the others: libcurl, libnetcdf, and HDF5 through libcurl.

## Options

Page faults of an empty program with each set of libraries; times were too noisy on the shared machine:

| Libraries | Faults |
|---|---|
| None | 47 |
| All but the three | 372 |
| And libcurl | 659 |
| And HDF5 | 707 |
| And libnetcdf | 793 |

| Option | Outcome |
|---|---|
| Load only libnetcdf on demand | Kept, but alone it saves 86 of the 421 faults. |
| A separate client executable | Not built. It would still need HTTP and HDF5. |
| An HTTP client on `Socket` and Beast's parser | Kept. It costs about 300 more lines, for name resolution, racing a host's addresses, certificate checks, connection reuse and early responses. |
| Static HDF5 | Kept; without it libcurl is loaded anyway. A fix in HDF5 now needs a new build of nearcut, and an ingest has a second instance inside libnetcdf. |
| `getrandom` and OpenSSL's low-level SHA-256 | Kept. A command without TLS no longer initializes OpenSSL, which had 5% of the profile. |
| Syncing the accepted request while the result arrives (6fbe984) | Removed. It hid two syncs of about 1.3 ms, but a client that was killed before the rename lost its pinned versions, and the test of D14 failed. |

The changes were timed only together, and all figures below still include the last one. Medians of 25 alternating runs against one cluster, on 8 cores at a load of 40:

| Milliseconds | Before | After |
|---|---|---|
| Small query: elapsed, CPU | 46.0, 28.8 | 28.8, 16.6 |
| The sample: elapsed, CPU | 59.5, 33.5 | 46.1, 22.4 |

Further ways to link, as CPU milliseconds of `nearcut --version` under the same load. None was kept: the libraries
that matter should receive the distribution's security updates.

| Before | Now | libcrypto and libstdc++ first | Nine small libraries static | And OpenSSL | Not position-independent | Empty program |
|---|---|---|---|---|---|---|
| 24.0 | 11.2 | 10.6 | 10.0 | 8.0 | 11.9 | 1.1 |

## What remains

On 8 cores of the 32-core machine, beside three other benchmarks: 12.0 ms for `--version` from Python, 20.8 ms for a
small query and 28.0 ms for the sample, whose 81 tasks are enough for the cores. By `strace`, the small query's other
9 ms are planning, the creation of the HDF5 file, three threads, and the two final syncs. Numba's best runs took 25.3 ms,
and 18.7 ms on uncompressed chunks, in workers that are already running and write no file. The ratios of **0.87 and 0.64**
miss the goal.
