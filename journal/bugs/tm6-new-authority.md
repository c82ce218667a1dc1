# TM6: `cluster up` with a new certificate authority cut a running local cluster off from etcd

**Found by.** Independent tester (model), part `operator`.

**Symptom.** After the deletion of `credentials/`, the command failed after 120 s. Only `cluster down` repaired it.

**Cause.** It restarted the nodes for their new secrets, but no etcd member, and never compared the authority.

**Fix.** It restarts every node and member whose `ca.pem` differs from the cluster's.

**Cost and limits.** The whole cluster is down during that restart, as with any other change of a secret.

**Test.** `test_operator_files.py -k new_certificate_authority`
