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

## Why it is safe without a rollback of etcd

The [last section](#publications-form-a-chain) has the current rules and the argument with rollbacks.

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

## Publications form a chain

Two more runs of 100,000 seeds each had stale reads after a rollback. In seeds 21804 and 56477, a write was on
witnesses A and B, and C had missed it. etcd was rolled back, and B lost its disk. B counted as recovered because
it had loaded etcd, and etcd counted as current because B and C agreed with it. The operator then restored the
history of that majority, although A and both gateways had the write.

Instead of another patch, I wrote down the argument below and checked the code against each step. Five more
steps did not hold; no whole-cluster seed is known to have shown them.

### Argument

The catalog's states form a tree: a rollback moves etcd to an ancestor and restarts it. A **publication** appends
a random id to a list in the catalog. It is **stored** once a write quorum of the current and the former
witnesses has it twice in the same incarnations. It is **complete** once, after that, its writer has been confirmed
like a reader and has then found it in etcd. A write is acknowledged only after a later publication is complete.

**Invariant: a confirmed cache has every publication that was complete when the confirmation began.**

1. A cache always equals a state that etcd has had, and never loses a publication while it runs. Loads, watched states and copies from peers are all checked
   for that under the lock that applies them.
2. A recovered member of a publication's write quorum has it. Either it has not restarted (1), or it recovered by
   a confirmation that began after the publication was stored (3, by induction over time).
3. Recovered witnesses that intersect every write quorum therefore give a reader every stored publication. The reader
   looks for their last ids in its own list, which needs no etcd. If another branch replaced the reader's witnesses, a
   quorum of them stored that replacement, and the reader does not list it.
4. A rollback that loses a complete publication follows its storage, by the writer's last step. So a session that
   began after that rollback is approved only for a cache that has the publication (3). In an earlier session, etcd still has it.
5. Hence all complete publications lie on one branch: a writer on a new branch is confirmed after the rollback,
   which fails if its branch lacks one.
6. The list drops its older half only after its last element is complete. By 5, no other branch has a complete
   publication with a dropped index, so a node that far behind needs no comparison. A branch that completes nothing stops at 128 elements.
7. A holder uses its lease only if a complete publication lists it. By 5, each later writer notifies it or waits.
8. Writers record each completion in etcd. If etcd's branch has one after the fork, no other branch has (5); otherwise
   only the other branch can. So `catalog restore` selects the branch, which the operator used to guess. Garbage
   collection completes a publication before it deletes, so it acts only on that branch.

If most witnesses restart, none can recover by 3. A node then asks all witnesses and holders, waits for all answers,
and fails if any has a publication that it cannot obtain. It needs all witnesses, or etcd and all nodes but one.

| May one node be missing? | Outcome |
|---|---|
| No | Not built. Exact while a witness has a copy, but one dead node keeps a cluster down after a power loss. |
| Yes, and only witnesses are asked | The failure of the two seeds remains if A is unreachable |
| Yes, and holders are asked too | Chosen. Wrong only if etcd was rolled back and the only remaining copy is on the missing node, which no protocol can tell from that power loss. |

A witness now recovers up to 250 ms after the others have started, not at once. If another witness and etcd both failed
in that time, a new cluster was unavailable (5 of 32 runs). Reading etcd before the poll did not help by itself (6 of 12).
A witness now also starts its recovery when it stores a publication.

If all witnesses answer, any number of holders may be missing, so a write is also missed if every witness that
stored it has lost its disk and no reachable holder has it.

The argument assumes that a rollback does not go back before the first lease record, and that an id determines its state.
An id includes its revision, its transaction requires the last write of the writer's cache, and a writer relies on no
publication that another one may have sent before its write. So the assumption fails only if two transactions are repeated
after a rollback, and one gets its former revision. Steps 1 and 8 assume one rollback at a time. A load of several pages
that spans a rollback is noticed only by the next watch.

### What each rule gains

`lease_simulation_test.cc` runs the real protocol with nested operations, partitions, restarts, lost disks,
reconfigurations and a rollback: 3,000 seeds in about 3 s. 93,000 seeds had no violation. Each rule was then removed
alone. Each removal also fails a test in `lease_protocol_test.cc`.

| Removed rule | Was missing before | First failing seed |
|---|---|---|
| etcd does not recover a witness (2) | Yes: the two seeds | 14 |
| Ids are compared, not revisions (3) | Yes, if neither node reached etcd | 9 |
| The writer is confirmed (5) | Yes: any witness counted | 82 |
| The writer finds the publication in etcd, and records that (4, 8) | Yes | 96 |
| A new holder waits (7) | Yes | 514 |
| Holders are asked after a restart | New | 127 |
| Former witnesses are asked | No | 522 |
| One witness is not enough | No | 3 |
| All answers are awaited; a full list is completed first; the incarnations are compared | | None; only the directed tests fail |

The sixth gap was outside the protocol: if etcd lost a write between its commit and the cache's refresh, the writer published a state without
it. `commit_write` now reads its receipt again after the refresh.

The write ids in the witnesses' responses, and the request with which a witness compared histories for a reader,
are gone. A write costs three more etcd reads, one more put and one more poll.

### A wrong step

The next run of 100,000 seeds refuted step 1 (seed 23718). I had checked that a watch's etcd has the cache's last write id,
and taken that for proof that it continues the cache. But a cache's revision can exceed that of its last write. A gateway
had loaded revision 71, etcd went back to 67 without losing a write id, and a commit reused one of those revisions. The
watch began at 72, so the cache got the publication without the commit. The protocol's own simulation has no watch, and could not find this.

| Option | Outcome |
|---|---|
| A digest of the state in each publication | Rejected: the writer would have to compare every key, and leases expire without a transaction |
| Compare the previous value in each event of the head key | Rejected: etcd reads it once per event and watcher |
| Compare the whole state | Chosen. A watch applies events only to its own copy, after etcd has returned exactly that copy for its revision. The cache takes whole states from it. |

The comparison replaces the load after a broken watch. It adds a second one if that revision was compacted, or if the node had lost etcd.
For a large catalog, it now covers only [the recent changes](catalog-relays.md#the-loops).
