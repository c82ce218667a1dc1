# H2, H9: a node denied a version that another had pinned

- **Found by:** independent tester (model), part `histories`.
- **Symptom:** Queries failed with "has no version 16" during `filter register`, and cursors with "does not exist"
  during appends.
- **Cause:** Gateways serve committed versions before they are published, but the lease covers only published ones.
- **Fix:** A node that lacks a requested dataset or filter version asks etcd, and answers `unavailable` if it cannot.
- **Cost:** Without etcd, a mistyped version number gets `unavailable` too.
- **Test:** `tests/test_freshness.py -k unpublished`
