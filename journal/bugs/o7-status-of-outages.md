# O7, X2: the status missed outages that need an operator

- **Found by:** independent tester (model), part `operations` (O7) and part `scale` (X2).
- **Symptom:** `cluster status` exited 0 while segments were unreadable, or while all writes failed.
- **Cause:** No rule compared the nodes that are down with the placement groups or the witnesses.
- **Fix:** Both are problems now, and so is a gateway that cannot confirm its catalog while nodes are down.
- **Cost:** None.
- **Test:** `tests/test_cluster_problems.py -k unreadable_groups`
