# K22: TLS peers had no share of the budget

**Found by.** A developer (model), from reading.

**Symptom.** A gateway at its connection limit could exceed its budget by 31 KB per TLS peer.

**Cause.** HTTP connections could take the whole allowance for connections.

**Fix.** With TLS, every two nodes of the cluster lower the limit of HTTP connections by one.

**Cost and limits.** A default gateway among 600 nodes accepts 724 connections instead of 1,024. At least 64 remain, so
a node needs 0.5 MiB per node of the cluster, as before. When nodes join, open connections stay.

**Test.** `test_security.py::test_tls_peers_reduce_the_limit_of_http_connections`
