# When an etcd member may vote

## Problem

Raft assumes that a member never forgets. With member C down, a write is on A and B only. If B returns
with an old or empty disk while A is cut off, B and C elect a leader and overwrite A's log. As a single
fault, an old disk made etcd panic at each start (`tocommit out of range`), and its unit restarted it
for ever. `tests/faults/test_etcd_members.py` reproduces both on the release.

## Options

| Option | Why not |
|---|---|
| A marker on the disk, or the inode and change time of the log | A block-level snapshot restores them too. |
| Always rejoin under a new id | Needs a quorum without the member, so a whole-cluster restart never ends. etcd also refuses membership changes for 5 s after a peer connects. |
| Rejoin as a learner | In 3.4 the promotion needs a process that outlives the start. A new id is enough: it has no earlier votes, and the two other members have applied every write before it exists. |
| A supervisor that stays beside etcd | The pid would no longer be etcd's, and it needs a third port. |
| **A guard that collects evidence and then executes etcd** | Chosen. It listens at etcd's client port while it waits, with the same certificates. |

## Evidence

The invariant: every majority of the running members includes one whose log has all acknowledged writes.
It follows from any one of these (`catalog/member_admission.h`):

1. A majority without this member has applied a request that passed through the log after it stopped.
2. Another member (half of the others, in general) waits with a log behind its own. A write that this
   member has lost is then on the third one, without which it has no majority. The third one's state need
   not be known, which matters: etcd serves no client request before it has found a leader.
3. All storage nodes but one have reported their last catalog write, and the member's log or every
   running member has it. Members alone cannot decide this case: "B restarts while C is down" looks the
   same whether or not B and C committed something without A. Nodes send the reports, so that a member's
   configuration need not list them.
4. First start: every peer waits with an empty log, or lists this member as never started.

Otherwise the member waits, and `nearcut catalog admit-member` is the operator's decision. The cost: with
one member and two storage nodes down, restarting a second member stops writes until one of them returns.

The guard cannot know what the leader believes the member to have, so it does not predict the panic. It
records the log position at each start beside a quorum. A healthy start appends to the log, so the same
position at the next start means that etcd cannot use this disk, and the member rejoins under a new id.
That also covers a damaged database.

Under rules 2 and 3, a member can have forgotten a vote for the absent member, so it starts in a new term:
see [durability-review.md](../measurements/durability-review.md).

## Cost

`cluster up` with two storage nodes and one gateway, three alternating runs on a loaded 8-core machine:

| | Without the guard | With it |
|---|---|---|
| First start | 0.52 to 0.79 s | 0.63 to 1.37 s |
| Restart of all processes | 0.56 to 0.64 s | 1.26 to 1.38 s |

The third member now starts after the first election. With two of three disks emptied, the cluster
recovered by itself in 7.4 s.

## Checked in the source of etcd 3.4.23

- `embed/serve.go` waits for `ReadyNotify` before it serves clients; the peer port answers `/members` and
  `/members/hashkv`, which has the revision, at once. My first plan, asking every peer for its status, fails here.
- `isMemberBootstrapped` returns false if no peer answers, so an empty founder rejoins under its old id.
- Unknown keys in the configuration file are ignored.
- `wal/decoder.go` gives the framing and the running checksum of the log.
