# U1: an open OPeNDAP client read another day

**Found by.** Independent tester (model), part `suspects`.

**Symptom.** After a late file or `remove-steps`, an open client got the values of neighbouring days.

**Cause.** Each request resolved the latest version, and has only indices. Updates, replacements and a reused name had
the same effect.

**Fix.** The cookie of C8 carries the dataset's uuid and version from the opening to each data request.

**Cost and limits.** An open client fails once its version has expired. Clients without cookies remain exposed, and so
does xarray when it opens the URL again: in another process, or after an eviction from its file cache. They need
`/opendap/versions/N/`.

**Test.** `test_opendap_sessions.py::test_open_clients_keep_their_versions` and the two tests after it
