# OPeNDAP: failed reads and speed

## Problem

A failed read must be an error in ncdump, netCDF4-python and CDO. DAP2 has no trailer or checksum, so
that depends on libnetcdf. A mock server sent a 200 x 200 array of 290s to ncdump and CDO (libnetcdf
4.9.0) and to netCDF4-python (4.10.1). All three behaved alike.

| Response | Outcome |
|---|---|
| Status 503 or 200 with a DAP2 error; status 429 with JSON | Error |
| Half of the body, with a Content-Length | **All zeros, success** |
| Half of the body, chunked, without the last chunk | **All zeros, success** |
| Half of the body, then a DAP2 error | **All zeros, success** |
| Half of the body, then a TCP reset | **All zeros, success** |

The plan had been `SO_LINGER` 0, so that even a killed gateway resets its connections. That guess was
wrong: the library logs the transport error and continues.

## Choice

1. The response is complete in a file before its first byte is sent, so a failed job is a DAP2 error
   with its message. The file also orders the result frames without using memory.
2. A gateway can still die while sending. The library ignores a short read of values, but fails when
   the element count of a further array is absent. Every data response therefore ends with the array
   `bnds`, which is declared as the coordinate of the bounds dimension. `tests/test_opendap.py` cuts
   responses in the header, the counts and the values.

The maps of a DAP2 Grid might do the same, but would not follow a coordinate, so they were not tried.

## Speed

OPeNDAP is the slowest interface for large results. These figures are for 99 MB on an overloaded 8-core
machine, three runs each, so the CPU times mean more than the wall times.

| Measurement | Result |
|---|---|
| First benchmark, reading the whole variable repeatedly | 1,630 MB/s, which was libnetcdf's cache. Large subsets now move between runs. |
| Corrected benchmark | 89 MB/s, against 289 for the CLI |
| curl on the same `.dods` URL | 0.50 to 0.63 s, of which 0.39 to 0.52 before the first byte; the result stream takes 0.17 to 0.26 s |
| netCDF4-python | 1.7 to 3.7 s; 0.40 to 0.45 s of user CPU |
| With `#nocache` | 1.5 to 2.3 s; 0.33 to 0.37 s of user CPU |
| With `#fetch=disk` | 0.9 to 2.3 s; 0.04 to 0.05 s of user CPU |
| The gateway's row writes alone, after `ftruncate` or `fallocate` | 0.24 to 0.40 s of CPU, against 0.26 to 0.40 without: no gain |

The conclusion then was that the server cannot change the cost of libnetcdf's in-memory fetch, and the
manual recommended `#fetch=disk`. That was wrong.

## The data marker

A profile of the client against a static response of 199 MB showed 26% of its samples in `ocfindbod` and
`ocstrncmp`. libnetcdf looks for `Data:\r\n` in the whole response, and only then for `Data:\n`. With
CRLF its user CPU time fell from 0.66-0.96 s to 0.19-0.22 s. The first search can also match values.
pydap splits at `\nData:\n` (from memory, not tested), so only the user agent `oc4...` gets CRLF.

Most of what remains in the client is 106,000 page faults per read: it doubles its buffer with `calloc`
and `memcpy`.

## Spooling whole frames

The gateway wrote each row of a frame to its final position, about 2 KB per system call, and encoded it,
all before the first byte. It now stores result segments one after another with one write per frame,
and gathers and encodes rows while it sends, when the client is the bottleneck anyway. The positions
follow from the tiling, so there is no index in memory.

MB/s on 8 quiet cores, alternately; two invocations before and three after:

| Reader | Before | After | Shows |
|---|---|---|---|
| Replay from memory | 149, 185 | 330, 378, 395 | The marker alone |
| `#fetch=disk`, which searches only the start | 205, 215 | 309, 308, 326 | The spool alone; its replay gives 296 to 342 |
| Default | 120, 146 | 312, 295, 296 | Both |
| Default with TLS | 118, 100 | 223, 264, 226 | Both |
| Command line, for reference | 538, 561 | 538, 597, 530 | |

## Not built

- **Sending while the job runs** could gain at most the remaining 5 to 25%. Result segments span many
  time steps, so the row-major prefix is complete only near the end, and an unreadable segment would
  appear as an index error without its message.
- **DAP4** has native byte order and error chunks. But `NCD4_get_vars` in libnetcdf's source requests the
  whole variable at the first access, whatever the index, and then copies it element by element with an
  allocation for each. It cannot subset an archive. This was read, not measured.

## The next gap: Python's files

Zarr had not been in the benchmark. Python reached 0.61 and 0.67 of the command line there, below the
target, because it synced about 200 files one after another at the end.

| Change | MB/s before | After |
|---|---|---|
| Zarr: 16 threads for the final syncs | 308, 323; with TLS 259, 262 | 367 to 387; with TLS 302 to 339 |
| NetCDF: a sync every 30 ms during the transfer | 476, 493; with TLS 404, 409 | 515 to 528; with TLS 461 to 583 |

Starting the writeback of each complete Zarr chunk with `posix_fadvise` cut the final sync from 0.25 to
0.10 s, but left the total at 1.12 s (medians of 9, load average 35). It was dropped.
