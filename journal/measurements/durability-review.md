# Independent review of the durability and freshness changes

A reviewer who wrote none of it read the catalog cache and labels, the lease, the start guard, write tokens,
removal records, the garbage collector, the disk owner, repair and the HTTP session, against the design's invariants.
Not read: the ingest commit and admission's memory bound.

## Defects and fixes

### A gateway with an empty disk believed any etcd

It has no label to compare. With an emptied etcd it created a new catalog. With a rolled-back one, either etcd
confirmed its lease, or the witnesses did once etcd's revision had passed theirs: revisions of two histories
were compared. Witnesses also acknowledged its writes, which the restore then discards.

| Option | Outcome |
|---|---|
| Put the catalog's identity into the node configuration | Does not detect a rollback |
| Never confirm by etcd alone | Queries stop while half of the witnesses are down |
| Witnesses send their last write id, which the reader looks up in etcd | Exact, but polls then depend on etcd |
| **Witnesses say that they refuse etcd** | Chosen |

Such a witness stores no write, and approves only readers that also refuse etcd. etcd alone confirms a node only
after a witness has approved it. Only storage nodes create a catalog.

Still open, each after a loss of etcd's data together with a second failure: witnesses that cannot reach the
rolled-back etcd do not refuse it; and a storage node with empty disks takes an emptied etcd for a new cluster.

### An etcd member could vote twice in a term

Rule 2 of the start guard had this gap too, not only rule 3. Two leaders of one term write different entries at
one position, which Raft takes for equal. etcd reports no term without a leader, so the guard cannot ask its peers.
Before a start without a quorum, it now appends a state record to the log, whose term is the time in
milliseconds. A fixed increment would repeat if the same old disk were restored twice.

A member with an empty disk or a torn last record at first kept its term. The guard now writes the state over a
record that etcd would discard as torn. For an empty disk it creates a log that has only the ids, which a running peer
supplies, and the term. Two such members caught up from a leader with a compacted log. Waiting for a quorum instead
would have needed an operator whenever another member is down.

Still open: an empty member that starts as a founder, because no peer runs and the operator admits it, starts in term 1.

### Nodes of release ab8f75c could run beside new ones

The handshake accepted them. Refusing it is not enough, because they act through etcd: they expire discarded
versions after one day, and delete the files that they do not know.

| Guard | Covers |
|---|---|
| Protocol version 2 | Mixed results, repairs and moves |
| The data record `format/2`, written with a new node's registration | The release stops garbage collection and all dataset and placement changes at an unknown record, also if it was paused or has an empty disk |
| Version 2 of the directory's label | An old binary on new files. The disk's id is unchanged, so nothing is repaired. |
| A new node waits while old ones are live | A rolling restart by mistake stops after one node, and the others keep serving |

Changing the catalog's identity was rejected: a running old node adopts it through its watch.

### A refused deletion first printed its discard notice

The list of versions now has the reason for a denial, so the command line does not repeat the rule.

### Open

- By reading: a disk fault that spares the label and probe files makes the disk alternate between states, and each
  recovery restarts the repair delay, so its replicas never move.
- By reading: the cached catalog, and the copy that a witness serves, have no reservation.

The upgrade procedure ran with both real binaries, under `cluster up` and under the units of `cluster init`.

## Changed tests

| Test | Verdict |
|---|---|
| `test_etcd_member_is_replaced_after_losing_its_disk` | It had lost the only successful `add-member`; `test_member_that_the_operator_has_added_joins` has it now. |
| `test_restore.py`, `wait_until_checkpointed`, the fault checker and workload | Stricter |
| `test_revocation.py` | 503 became the exact refusal where a witness is reachable; no case permits 200. |
| `test_moved_query_waits_for_memory` | Follows the change from refusal to queueing. The retries after a refusal keep only their unit test. |
| The NumPy reference, the analysis and admission tests | They follow the corrected definitions, with the same tolerances for values. |
| `EveryOrderAndCutGivesTheSameFramesWithinDeclaredMemory` | It had lost its only chain that starts with a regrid, and has one again. |
| `FileBatch`, open shard files, the calendar's rounding | Moved or adapted, with exact expectations |

## Tests of the defects

| Defects | File in `tests/` |
|---|---|
| D1 | `test_late_writes.py` |
| D2, D21, D22 | `faults/test_etcd_members.py` |
| D3, D4 | `faults/test_catalog_rollback.py`, `faults/test_restore.py` |
| D5 to D7, D13, D15, D16 | `test_disk_failures.py` |
| D8, D9 | `test_discarding_data.py` |
| D10, D11, D20 | `test_freshness.py` |
| D12 | `test_revocation.py` |
| D14 | `test_delivery.py` |
| D17 to D19, D23 | `test_request_memory.py` |
