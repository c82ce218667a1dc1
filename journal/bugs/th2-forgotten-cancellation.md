# TH2: a restarted gateway accepted a cancelled job's id (partly fixed)

**Found by.** Independent tester (model), part `core`.

**Symptom.** After `job cancel` and the restart of any gateway, a client that reconnected there ran the job again.

**Cause.** Gateways keep cancellations only in memory, and received each once.

**Fix.** Before a gateway serves requests, it fetches the cancellations and their remaining lifetimes from up to three live
gateways. An older gateway answers that request with an error, so the protocol version is unchanged. Records in etcd would
make `job cancel` depend on its quorum.

**Cost and limits.** A gateway's start takes up to 0.7 s longer if one of those does not answer. The ids are still lost if
no other gateway answers, as when the cluster has one gateway or all restart together.

**Test.** `tests/test_admission.py::test_cancellation_survives_rolling_restart_of_gateways`, whose case with one gateway is an
expected failure.
