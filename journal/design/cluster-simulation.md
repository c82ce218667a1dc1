# Simulating whole clusters

## Problem

The scheduler simulation covered only code without I/O. Most known defects of the first release were
elsewhere: in ingest, repair, garbage collection and freshness, which are blocking, threaded code that was
being rewritten at the same time.

## Options

| Option | Outcome |
|---|---|
| Extract state machines and simulate those | Not built. It misses the wiring, where most of the bugs below were, and follows every refactoring. |
| Replace Transport, HttpClient, EventLoop and File at link time | Not built. Four internal interfaces to follow, and their code is not tested. |
| Replace the C library | Chosen. About 1,500 lines, no change to the product. Asio, libcurl and std::filesystem run unchanged. |

Threads are fibers that switch at locks, waits and disk accesses. A thread that holds a lock is not
preempted, so a killed node never holds the lock of a static variable. Files are in memory, not on tmpfs,
because that gives unsynced writes, stale copies and a fixed directory order. Each seed is a forked process.

A seed simulates about 50 s and costs 0.35 to 0.45 CPU seconds; the aim was 0.2. The profile is flat:
allocation 18%, JSON 16%, libcurl 9%, the simulation's own functions 9%. Seed 0 had the same trace hash on two machines.

## Bugs found

| Bug | Fix |
|---|---|
| A late etcd put replaced a newer replica report, so the cluster stayed degraded | Conditional writes, also of node records |
| A restored backup revived an ingest attempt that had committed later; its expiry deleted acknowledged shards | A restore drops open attempts |
| After a restore with an older map, files on nodes that the map did not name were never found | Repair asks all live nodes last |
| A commit whose metadata blob no holder had excluded nodes without end: 262 placement epochs in 100 s | The blob is searched, or else reported as `data_loss` |
| Witnesses confirmed a write to a rolled-back etcd without storing it | See catalog-freshness.md |
| A commit whose jobs kept failing, and a resumed query that got 503 with `Retry-After`, never timed out | Neither resets the client's timeout |
| A gateway with a rolled-back map polled a commit without end | A node whose map differs checks etcd first |

## The run of 100,000 seeds

It took 19.5 minutes on 32 cores, 0.36 CPU seconds per seed, and preceded corrections and tags. There was no hang, crash or
wrong cell, but 14 violations, 12 of them among the 13,836 seeds that roll etcd back.

| Count | Cause | State |
|---|---|---|
| 3 | A gateway that had been isolated asked only the rolled-back etcd, and answered stale | See catalog-freshness.md |
| 1 | A late commit undid the restore of the latest version | That restore ends open attempts |
| 1 | A former holder deleted the last intact copy of a moved shard, because both replicas confirm only its size | They verify it |
| 2 | A rollback lost only a replica report, which its node never writes again, so the cluster stayed degraded | Each node rereads its report once a minute |
| 7 | Six stale reads and one unreadable segment after a rollback | See catalog-freshness.md |

## Later runs

These include corrections and tags, restore an old backup in half of the seeds, check each result's time
coordinate, and require a dataset to be readable once it has been read, also without an acknowledged write.

32,000 seeds, and 11,200 with a twentyfold weight of the rollback, found these in the seeds that were replayed:

| Cause | Change |
|---|---|
| A retried repair lost the depth and type of a corrected shard and rejected every copy; about 1 seed in 1,000 | It keeps them |
| A repeated transaction stored a lost write id again, and all nodes accepted the rolled-back etcd | A node that refuses etcd also compares that id's revision |
| Nodes collected garbage in a history that the operator then abandoned | That needs a majority of the witnesses, whose history the operator restores |
| A rollback removed the record of a new node, so `cluster status` does not show that it refuses etcd | None in the product. The simulated operator asks that node. |

Seeds 0 to 99,999 then took 7.5 minutes on 128 cores, with 13,942 rollbacks, 50,130 old backups and 6 violations.
The two fixes below followed that run.

| Seeds | Cause | State |
|---|---|---|
| 50075, 89614 | Stale reads. By inference from the logs, a gateway applied delayed watch events of the lost history to keys of the new one. | etcd must confirm such events |
| 2843 | Workers had cached a version with its tail shards. Once it was only a prefix of a compacted version, its query never ran and filled the queue. | The cache key includes the last generation |
| 43492 | One gateway was cut off, and the other's queue of length 1 stayed full for 6 s | Open |
| 47103 | After a stale disk and a rollback, two nodes deleted superseded versions that the restored history still had | Open |
| 15982 | After a rollback, a disk was emptied while the other copies of some shards were corrupt. The latest versions were readable. | Open; it may be an error of the simulation |

A third run, with those two fixes, had 5 violations in seeds 0 to 99,999. [simulation-runs.md](../measurements/simulation-runs.md) has their causes. Seeds 43492 and 47103 passed,
which proves nothing, since their causes were not changed.

| Seeds | Violation |
|---|---|
| 8037, 10656 | Lost write: a segment is unreadable after the faults, which include a rollback and a drain |
| 21804, 56477 | Stale read: an acknowledged append is absent. Since fixed: see [catalog-freshness.md](catalog-freshness.md#publications-form-a-chain). |
| 15982 | No recovery, as above |

The full queue of seed 43492 did not recur in 900 seeds that had only cut-off gateways, large queries and a queue of
length 1. No seed had more than three refused required queries. In the three replayed ones, queries that the cut had
delayed held the queue for up to 3.8 s, and the refusals were the documented ones. A delay of 6 s remains unexplained.

## Wrong guesses

- libstdc++ skips the notification of a `std::stop_callback` while `__libc_single_threaded` is set, which
  deadlocked every shutdown.
- The first in-memory etcd put events into a watch's first response, which etcd never does. The stale
  caches that followed were first blamed on a race in the watch, which was fixed but never observed.
- `fstat` of an open file blocked with its disk, and so under the shard cache's lock. A local file system does
  not do that, and the product calls it there only on those.
- The bug of an unnoticed emptied disk was found in 0 of 314 seeds, because reads and the short scrub interval
  repaired the files. With a disk emptied after the clients have stopped, it is found in 3 of 60. The others
  are found in 64 of 313 (late writes), about 36 of 147 (collection of unknown files) and 2 of 312 (one witness).
  The last once needed 863 seeds; with varied fault weights it is found in 3 of 400, and the test tries 2,000.
- After a rollback, restoring the highest revision lost writes, and so did always restoring the refusing nodes'
  copy, or that of the majority. The manual now has the rule that the simulation follows.
- All draws come from one generator, so any change of the code changes what a seed does. A seed that passes
  after a fix proves nothing; only the rate over many seeds does.
