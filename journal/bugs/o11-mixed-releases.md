# O11: a node that started before etcd did not wait for an earlier release

- **Found by:** independent tester (model), part `operations`.
- **Symptom:** It wrote the format key, and the ingests of the running 0.1.0 nodes failed.
- **Cause:** The check ran only at the start, and only if etcd answered then.
- **Fix:** Each registration, which writes that key, runs the check.
- **Cost:** None.
- **Test:** `tests/faults/test_registration.py -k earlier_release`
