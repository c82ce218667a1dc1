# An outdated gateway refused an ingest because of its catalog

**Found by.** An independent tester (model), in one of 1,000 seeds of the cluster simulation.

**Symptom.** After a rollback of etcd, a gateway that had missed the lost writes answered an ingest with a final error,
such as "has no time indices 4:5", that held only for the old catalog. No data were affected.

**Cause.** The root token is accepted without a confirmed catalog, and the opening of an attempt only reads etcd.

**Fix.** A gateway confirms its catalog before it refuses to open an attempt, and otherwise answers `unavailable`.

**Cost and limits.** None for an ingest that is accepted.

**Test.** `faults/test_forked_catalog.py::test_outdated_gateway_refuses_no_ingest_because_of_its_catalog`
