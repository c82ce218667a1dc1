# K20: a gateway of a new cluster could not restart without etcd

**Found by.** CI, in one run of `test_user_queries_the_latest_version_after_all_nodes_restart_without_etcd`.

**Symptom.** The restarted gateway answered "the catalog (etcd) is unavailable" although all witnesses ran. The test then
passed 266 times.

**Cause.** A gateway saved its catalog only in the background, at most every 250 ms. If it was killed soon after the
cluster's first publication, or its syncs were slow, its file named no witness, and only etcd could confirm that catalog.
Slow syncs reproduce the symptom; the files of the failed run were not kept. A witness with such a file, or a gateway
whose file lacks a member, did no harm when forced.

**Fix.** `NodeCatalogLease` saves the catalog as soon as it names witnesses, and before the node confirms or acknowledges
anything.

**Cost and limits.** Requests in the first 250 ms of a process or a cluster may wait for one save. If that save fails, the
node serves anyway. A gateway that is killed before this save has served no request, and needs etcd once.

**Test.** `test_gateway_restarts_without_etcd_right_after_its_first_write` in `tests/test_freshness.py`.
