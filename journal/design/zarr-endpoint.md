# The Zarr endpoint

## Problem

R, MATLAB, Julia and QGIS got computed results only up to 64 MiB. Zarr over HTTP has no such limit, but its protocol has two faults for an
archive that changes: a chunk request states no version, and a reader takes an absent chunk for fill values.

## Failures

A mock server failed one of two chunks. The clients were zarr-python 3.1.6 with fsspec and aiohttp, GDAL 3.6.2, and stars 0.6.

| Response to the chunk | xarray | GDAL and `read_stars()` | `read_mdim()` |
|---|---|---|---|
| 404 | **Fill values** | **Fill values** | **Fill values** |
| 401, 403, 410 | Error | **Fill values, no warning** | **Fill values** |
| 429, 500, 503 | Error after four attempts | **Fill values, no warning** | **Fill values** |
| A closed connection | Error after four attempts | **Fill values, no warning** | **Fill values** |
| 200 with one cell more or less | Error | Error | A warning, and zeros |

"Never 404" is therefore not enough. **Wrong guess:** that GDAL asks for a chunk's size with `HEAD`, so that answering every `HEAD` with 200 would move the
error to a read that it checks. It sends one plain `GET`. A request with its headers now gets the error document with status 200, which is no Blosc frame.
That must also cover refusals before the handler, such as a revoked token, so a route can replace the server's error response. Giving every
client that status would hide the cause from curl and from fsspec's retries.

No server can make GDAL notice a refused connection. That stays a known issue. Sending the header before the job would turn most
crashes of a gateway into errors, but not those between two requests, and was not built.

## Versions

`/zarr/NAME@3/` is immutable. The problem is the reader that opened `/zarr/NAME/` before a correction. None of the rejected options was built.

| Option | Outcome |
|---|---|
| A redirect of the metadata | Clients keep their base URL. |
| A cookie, as in [OPeNDAP](opendap.md) | GDAL and Dask workers send none. fsspec shares one session in a process, so a second opening would move the first reader to the new version. |
| Refusing the URL once the dataset has had a correction | Safe, but a refreshed result could never be opened by its name again. |
| Remembering what each user has opened | It needs state on all gateways, and cannot tell a user's old reader from a new one. |
| A checksum codec that is seeded with the version | GDAL has none. |
| **The size of a chunk encodes the revision** | Chosen. Every tested reader compares the decoded size with its metadata, and the gateway keeps no state. |

A **revision** is the first version from which the latest differs only by appended steps; for a tag, it is the version. In revision 1, a chunk's cell count is a multiple of 16,
and chunks are whole maps or stored tiles. In later ones it is odd, and its residue modulo the prime 4,093 names the revision. No element size can make two
such sizes equal, so the rule also holds across a replacement by another grid and type. The gateway tries the odd lengths of all axes but one,
solves for the last, and takes the shape that reads the array most cheaply. Taking the time axis as endless for that gave a small grid chunks of a million steps
and one cell, so it now counts as one chunk deep.

The costs are an obscure error message, chunks that cross stored tiles, and a dimension for scalars, whose size can encode nothing. Three further cases needed a rule:

- An append of a flag with other missing values changes its fill value, but no size. A test showed -128 as data. Such an append starts a revision.
- A gateway can see an append before another one does, which would pad the reader's last chunk. That chunk and the time coordinate are served after a read of etcd.
- A reader without consolidated metadata could open two arrays in two revisions. The documents of single arrays are refused after revision 1.

**Wrong guess:** that every reader compares sizes. zarr-python 2 does not for Blosc, so these URLs [use zlib](../bugs/short-blosc-chunk.md).

zarr-python fetches the group's `.zattrs` beside `.zmetadata`, so a commit between the two requests can give it the global attributes of the
neighbouring version. The values still have one.

## Memory

A chunk is one job, whose frames go to an unlinked file, so a queued request holds no memory. It then reserves twice the chunk for a few
milliseconds. The limit of 4.16 MB lets that fit on the smallest gateway, because all gateways must choose the same shape. With 100 concurrent readers of
chunks and tiles, gateways of 64, 128 and 512 MiB peaked at 60, 95 and 131 MiB.

## Speed

`./run bench zarr-endpoint --repeats 3 --pause 0`: a saved result of 1.04 GB in 320 chunks, an ordinary user, 4 storage and 3 compute nodes on an idle 32-core machine. The last row had Blosc then. Each figure
is the median of three alternating reads, in each of six runs. All reads had the same checksum.

| Reader | MB/s | Over the Python client's rate; the target is 0.5 |
|---|---|---|
| `to_xarray()` | 1,367 to 1,532 | |
| xarray with `chunks=None` | 1,047 to 1,136 | 0.73 to 0.79 |
| xarray with Dask, the default of `open_zarr()` | 625 to 764 | **0.43 to 0.53** |
| `chunks=None`, at the URL of a replaced result | 697 to 863 | **0.47** to 0.63 |

The first read of a process is slower: 355 to 985 MB/s for the Python client, and 305 to 961 over Zarr.

What stands in the way:

- **The request rate.** 200 requests per second of 3.2 MB are 650 MB/s once the burst is spent, and the last row followed the others without a pause. With a pause of 1 s, now the
  default, it reached 0.79 in one run on a busy machine. Larger chunks would lift that limit, but would not fit on small gateways.
- **Dask** stayed at 0.44 to 0.49 in single runs on the busy machine with the pause, or with a limit of 10,000 requests per second. Its cost is in the client, presumably
  a task per chunk and a second copy of the array; that was not profiled.
