# O6: a corrupt etcd member gave stale answers

**Found by.** Independent tester (model), part `operations`.

**Symptom.** After one flipped bit, new gateways served the previous version, and restarted nodes reported a rollback.
Backups had the corrupt record.

**Cause.** etcd's database has no checksums, and a member answers a linearizable read from its own copy.

**Fix.** Nodes and commands confirm each read with a second member (`catalog/read_comparison.cc`). If the two differ,
the third decides; without it the read fails. A member that differs from both others at one revision is recorded in
etcd. `cluster status` then shows it as failed, and its next start replaces its database.

A member that starts beside a quorum also compares its keys with its peers. etcd 3.4.23 knows no peers for that before
its first snapshot, so until then the database is rebuilt from the log, which has checksums.

Rejected: by etcd's source, its periodic comparison raises an alarm that stops all members and names member 0.

**Cost and limits.** Each read takes two requests, and three beside a write of its keys. Queries do not read etcd.
A record that nobody reads is compared only when
the member restarts.

Gateways also compare the revisions of all members for `cluster status`, because nodes stop reading from one that
differs.

[Missed watch events](o6-missed-events.md) are confirmed too. A node that
[reaches only the corrupt member](o6-only-reachable-member.md) remains open.

**Test.** `faults/test_etcd_corruption.py`, `faults/test_etcd_founding.py -k corrupt`
