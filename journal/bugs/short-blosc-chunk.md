# zarr-python 2 read another version's chunks, and uninitialized memory

**Symptom.** xarray with zarr-python 2.18 opened `/zarr/NAME/` of a 0.25-degree grid. After a correction, it read the corrected values at wrong
positions, beside zeros and values of its earlier reads, without an error. A moved tag had the same effect.

**Cause.** The [size of a chunk](../design/zarr-endpoint.md#versions) names its revision, and the reader is expected to check it. zarr-python 2 decodes a chunk that
is selected as a whole directly into the result, and numcodecs' Blosc refuses only a frame that is *larger* than that buffer. A later revision's chunk is
usually smaller. Only zarr-python 3 had been tried.

**Fix.** A URL without a version number has the codec zlib, whose decoder copies the values and so compares the sizes. Numbered versions keep Blosc.

| Option | Outcome |
|---|---|
| Zstandard or LZ4 | Not built: numcodecs decodes them into the buffer as it does Blosc. |
| No codec | Not built: a failure must reach GDAL as a chunk that it cannot decode. |
| A filter, which disables the direct decoding | Not built: fewer readers have filters than zlib. |
| Chunks that grow with the revision | They must stay below 4 MB. |
| **zlib, with stored blocks unless three quarters of a chunk are runs** | Chosen. It costs network bytes, but little CPU time. |

`./run bench zarr-endpoint --repeats 3`, run once on an overloaded machine, read that URL at 0.69 of the Python client's rate, and the numbered one at 0.72.
That is no figure for an idle machine or a slow network.

**Test.** `tests/clients/test_zarr_endpoint.py::test_chunk_of_another_version_does_not_decode_into_the_readers_buffer`, which decodes as zarr-python 2 does.
With zarr-python 2.18.7 itself, 16 of 40 reads after a correction returned wrong values before the fix, and all 40 failed after it.

**Found by.** An independent tester (model).
