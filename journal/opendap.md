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

The largest avoidable cost is libnetcdf's in-memory fetch, which the server cannot change, so the manual
recommends `#fetch=disk`. Truncation is still an error with it. Sending finished time steps while the
job runs would overlap the gateway's work with the client's. It was not built, because an unreadable
segment would then appear as an index error without its message.
