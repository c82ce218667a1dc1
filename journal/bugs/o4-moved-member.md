# O4: the move of an etcd member could not be finished

- **Found by:** independent tester (model), part `operations`.
- **Symptom:** The rolling restart waited for the removed address.
- **Cause:** The status listed the endpoints of the gateway's old configuration.
- **Fix:** An unreachable endpoint that etcd does not list is replaced by the member that the configuration
  lacks.
- **Cost:** None.
- **Test:** `tests/test_cluster_problems.py -k moved`
