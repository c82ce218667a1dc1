# One lease for the freshness of the whole catalog

## Problem

Release ab8f75c had three mechanisms, and each gave stale answers on real processes (`tests/test_freshness.py`
and `tests/test_revocation.py` reproduce them):

| Records | Mechanism | Failure |
|---|---|---|
| Filters | An etcd read whose failure was ignored | Old code ran (D10) |
| Datasets | An etcd read, else the first of two witnesses to answer | An old version (D11); a false "expired" (D20) |
| Users, access lists | A lease from five witnesses, derived from the member list | Old and new majorities were disjoint (D12) |
| Placement map | None | A false `unreadable_segments` (D20) |

The etcd read also preceded every query, so a paused etcd leader stalled small queries.

## Options

| Option | Cost of a query | Without a quorum of etcd | Outcome |
|---|---|---|---|
| An etcd read per query, or a lease from etcd | One round trip, or none | No query runs | Rejected |
| A poll of the witnesses per query | One round trip | Works | Used by storage nodes, which get few HTTP requests |
| A lease from the witnesses; each write waits for its expiry | None | Works | Rejected: every write takes 1 s |
| The same, but a write notifies the holders and waits only for silent ones | None | Works | Chosen for gateways |

Only the chosen combination was built.

## Measurements

3 storage nodes and 2 gateways on one busy 8-core machine; a user's token; 80 tiny queries at 20 per second over
HTTP for each case; three runs of each build, alternately. Times are milliseconds.

| | ab8f75c | Lease |
|---|---|---|
| Median query, no fault | 7.7 to 8.7 | 3.9 to 5.2 |
| Slowest query while the etcd leader is paused | 478 to 995 | 10 to 17 |
| Median of 20 `PUT /v1/users/NAME` | 21 to 25 | 29 to 36 |

## Why it is safe

A write is published by putting an empty key after it. A cache is a prefix of etcd's history, so one that
has this revision has the write, also if that was a deletion. The **version** of a cache is the newest revision
of that key, the lease record and the placement map. The caches' own revisions are not comparable, since
keys outside the catalog advance them too.

1. A writer stores its version on half of the witnesses, rounded up. A reader obtains the versions of a
   majority. The sets intersect.
2. A lease starts before its poll. After step 1, each holder either agrees not to use its lease without the
   new version, or the writer waits 1.05 lease durations. A node that its own cache does not list as a
   holder has no lease, so nodes that join or leave need no special case.
3. The witnesses and holders are a catalog record. While it changes, it lists both configurations, and
   steps 1 and 2 apply to both. The former one is dropped after one such publication. From then on, each majority
   of it has a member with the new record, and a reader that obtains a new record polls again.
4. A restarted witness may have a stale disk, so it counts towards a majority only after etcd or a poll has
   confirmed it. If too few have, a reader needs all witnesses, of which one with the write on disk suffices.
5. A witness could store a version, lose its disk, recover from witnesses that store it only later, and still
   be counted. So the writer asks twice and requires the same incarnations. The alternative, a delay of each
   recovery by the writer's timeout, would have made a rolling restart without etcd unavailable.

Moves of placement groups are not published. The map is part of the version, so a gateway without etcd
follows it within 250 ms. That is not a guarantee, so `unreadable_segments` is final only if etcd confirms that
the segments have not left their nodes since the job began.

## Wrong guesses

- Refusing whenever a witness is newer, as the access lease did, is safe but not enough. After a restart
  without etcd, every gateway can be behind, and none would serve. Readers therefore copy the catalog from the
  witness. They first wait 50 ms for the watch, so that a write does not cause 200 copies.
- Notifying all members makes each write wait a second among 600 nodes, one of which is usually silent. Only
  live gateways are holders, so a silent storage node costs nothing, and a dead gateway costs for 5 s.

## Limits

- 200 gateways send each witness 800 small requests per second. This is computed, not measured.
- A removed node is assumed to be stopped. Otherwise, losing most witnesses for good would block writes.
- A gateway without etcd copies the whole catalog for each write.

## Revisions across a rollback of etcd

The first version compared revisions whenever identity and epoch were equal. A rollback changes neither,
and the cluster simulation found the consequence: a gateway that had missed revisions 52 to 59 wrote
revision 53 to the rolled-back etcd, witnesses at 59 confirmed it, and the restore from their copy lost it.

Each response now carries the witness's last write id. A writer counts a witness only if that id is among
its own 64 latest or in etcd's history. A node refuses its copy to a peer whose id etcd lacks. A reader that
meets such a witness does not count it, and does not let etcd confirm it for 60 s. Readers and copies skip
the check while etcd is unavailable, because they must work then. Sending the chain of write ids with every
copy would close that gap too; it was not built.

## Quorums that survive a rollback

100,000 simulated seeds then had nine stale reads and one lost write after a rollback. The causes were read
from their logs; a changed build cannot replay them. These rules replace the two delays and step 1 above.

| Seeds | Cause | Change |
|---|---|---|
| 4016, 5453, 5658, 54732, 69636, 73371, 76838 | A gateway that had missed a write was confirmed by the rolled-back etcd and too few witnesses | etcd confirms with half of the current and the former witnesses, or alone in an approved session |
| 97415 | Two of four witnesses acknowledged writes in the new history, while a gateway kept the old one with a higher revision | A write needs a strict majority. A reader without etcd lets the witness compare the histories. |
| 87680 | Two nodes that accepted the old etcd deleted shards that the other history needed | Garbage collection needs a majority of the witnesses |
| 51644 | The simulated operator took a late acknowledgement of the old history for one of the new | The operator restores the history of most witnesses, which strict majorities make correct |

| When may etcd alone confirm? | Outcome |
|---|---|
| 5 s after it has returned | Removed: a longer partition defeats it |
| Never | Built, then extended: three failed nodes of 600 would stop all queries, and two of three would hide `unreadable_segments` |
| While a watch is alive that was open before a majority last confirmed | Chosen. A rollback restarts etcd, which ends the watch. A half-open connection looks alive, so the gateway writes a key and waits for its event, once per lease and only while the witnesses fail. |

The price: four witnesses acknowledge no write while two are down, and a gateway that starts, or loses its
watch, while most witnesses are down answers `unavailable`. Two racks get two witnesses each for that reason.
