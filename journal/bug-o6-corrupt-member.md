# O6: a corrupt etcd member gave stale answers (partly fixed)

- **Found by:** independent tester (model), part `operations`.
- **Symptom:** After one flipped bit, new gateways served the previous version, and restarted nodes reported a
  rollback.
- **Cause:** etcd's database has no checksums, and its comparisons of members were off.
- **Fix:** A member that starts beside a quorum compares its keys with its peers, and is replaced if they
  differ, unless the peers differ from each other.
- **Still open:** etcd 3.4.23 knows no peers for that comparison before its first snapshot, at 10,000 log
  entries. Corruption of a running member, or during a restart of all, is not detected either. Nodes should
  compare each load of the catalog with a second member.
- **Failed attempt:** By etcd's source, the periodic comparison raises an alarm that stops all members and
  names member 0, so an operator could not tell which disk to replace.
- **Cost:** Each such start hashes the three databases.
- **Test:** `tests/faults/test_etcd_founding.py -k corrupt`
