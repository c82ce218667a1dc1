# RE2: a partition kept retrying a failed gateway while the others were full

**Found by.** An independent tester (model): in a history with one fault at a time, single jobs had over 100 reconnections.

**Symptom.** With two gateways of 64 MiB, one of them killed, and `--connections 4`, a job of 10 s had 224 reconnections, and gave up its slot 33 times.
With that gateway paused instead, and disks so slow that the job needs 170 s, it failed: after 64 s in the command line, and 78 s in Python.

**Cause.** A gateway that had refused a partition was skipped for 2 s, which left only the failed one. Each third failure moved the
job's slot. Refusals were not recorded, so the failures also added up towards the partition's timeout of 60 s.

**Fix.** While another partition runs, the job waits for the full gateway, and a refusal clears the partition's failures. The first
job has 2 reconnections, and the second completes in both clients.

**Test.** `PartitionTableTest.WaitsForAFullGatewayInsteadOfRetryingAFailedOne`, and `test_partitions.py -k full_gateway`. They cover the choice of gateway. The
cleared failures were checked only by the run above, which takes minutes.
