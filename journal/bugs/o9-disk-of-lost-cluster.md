# O9, K3: a disk of a lost etcd cluster overwrote its successor

- **Found by:** independent tester (model), part `operations` (O9); K3 by a review of the code (model).
- **Symptom:** After a restore, a member with its earlier disk stopped etcd or replaced its contents. From
  reading: a founder that lost its disk could vote twice in a term.
- **Cause:** etcd derives cluster and member ids from the peer URLs and a constant token, so both clusters had
  the same ids but unrelated logs. Every empty founder started in term 1.
- **Fix:** The first waiting member by name founds the cluster with a random token. A peer uses that token
  only if it read it before the founding; any other joins with an empty log in a new term. Guards do not
  compare logs with different cluster ids.
- **Failed attempt:** Looking up the write ids of the log in the quorum does not help when all members
  restart.
- **Cost:** A member that starts late causes one more election. Clusters that an earlier release founded twice
  keep their equal ids.
- **Test:** `tests/faults/test_etcd_founding.py -k "lost_cluster or after_the_founding"`
