# O10: a blocked disk of the etcd leader made healthy nodes `down`

- **Found by:** independent tester (model), part `operations`.
- **Symptom:** Nodes stayed `down` while the disk blocked, and the status showed two ready leaders.
- **Cause:** The replaced leader still acknowledges lease renewals (etcd issue 15247).
- **Fix:** A node whose cached catalog lacks its liveness key reads that key from etcd, which also moves it to
  a working member, and registers again. A member in an earlier term than the others is not `ready`.
- **Cost:** Such a node is `down` for a few seconds once.
- **Test:** `tests/faults/test_registration.py -k expired_lease`
