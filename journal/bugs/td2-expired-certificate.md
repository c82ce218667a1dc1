# TD2: an expired certificate failed requests without a problem in the status

- **Found by:** independent tester (model), part `operator's tools`.
- **Symptom:** Clients that chose the node failed, and `cluster status` exited 0.
- **Cause:** A node reports its expiry over a connection that its peers refuse. Clients took every refused
  certificate for a wrong configuration.
- **Fix:** The status reads the certificates of up to 8 unreachable nodes. The programs and the Python client treat an
  expired server as unavailable, and use another.
- **Cost:** With TLS, an unreachable node delays the status by up to 0.5 s.
- **Test:** `tests/faults/test_etcd_members.py -k certificate_of_a_gateway`
