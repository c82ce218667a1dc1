# U1: an open OPeNDAP client read another day

**Found by.** Independent tester (model), part `suspects`.

**Symptom.** After a late file or `remove-steps`, an open client got the values of neighbouring days.

**Cause.** Each request resolved the latest version, and has only indices. Updates, replacements and a reused name had
the same effect.

**Fix.** The cookie of C8 carries the dataset's uuid and version from the opening to each data request. A data request
with neither that cookie nor a version in its URL is served only if every change since version 1 was an append.
Otherwise its error names the URL of the latest version. Remembering the clients' openings in the gateway was rejected:
that state is lost in a restart, and cannot tell two open handles of one user apart.

**Cost and limits.** An open client fails once its version has expired. After a correction, a single `curl` of `.dods`
needs the URL of a version too, because nothing shows from which version its indices come.
A repeated ingest without `--append` has that effect too: it replaces the dataset without comparing values, and may add
earlier steps. A repeated `--append` does not.

One case remains, and no server can fix it. xarray opens the URL again, with a new cookie jar, in another process or
after an eviction from its file cache, and applies its old indices. We recorded through a TCP proxy what an unpickled
xarray dataset sends for `sst[2, 0, 0]` after an insertion, and what a new `netCDF4.Dataset` sends for the same index.
Apart from the random connection id in the gateway's own cookie, the requests are equal byte for byte (xarray 2026.9.0,
netCDF4 1.7.6). The first needs the old version and the second the new one. The gateway could only refuse both, which
would make `/opendap/DATASET` unusable for every client after the first correction. Such programs need
`/opendap/versions/N/`, or the xarray backend of the Python client.

**Test.** `test_opendap_sessions.py`: `test_open_clients_keep_their_versions`,
`test_client_without_cookies_must_state_the_version_of_a_corrected_dataset`, and the expected failure in
`test_reopened_xarray_dataset_keeps_its_version`
