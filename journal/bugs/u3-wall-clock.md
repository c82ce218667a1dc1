# U3: one node's wrong clock destroyed a restorable dataset

- **Found by:** independent tester (model), part `suspects`.
- **Symptom:** With the controller's clock 8 days ahead, or a gateway's behind, a deleted dataset was collected at
  once and all ingests were aborted.
- **Cause:** Expiry compared the wall clocks of two nodes.
- **Fix:** The controller measures ages with its monotonic clock (`replica/expiry_timers.h`), and saves them in etcd
  every 10 minutes. Only the record of an extended version, which stays readable without it, expires by the wall
  clock.
- **Cost:** A change of the controller extends a retention by up to 10 minutes plus its downtime. Retentions start
  again at the upgrade.
- **Test:** `tests/test_retention.py -k wrong_clock`
