# Large runs of the cluster simulation

## Question

The causes of the five violations in [cluster-simulation.md](../design/cluster-simulation.md) are fixed. Are 100,000 seeds now
free of violations? They need about 13 processor hours, so they run on 16 machines of 8 cores.

## Runs

| Commit | Seeds | Violation | Cause |
|---|---|---|---|
| 6f07657 | 100,000 | Lost writes 8037, 10656 | Garbage collection needed only a read quorum ([garbage-collection.md](../design/garbage-collection.md)) |
| | | Stale reads 21804, 56477 | A witness recovered from a rolled-back etcd ([catalog-freshness.md](../design/catalog-freshness.md)) |
| | | No recovery 15982 | A corrupt file hid the intact copy on the node's other disk |
| f94dc40 | 100,000 | Stale read 23718 | A watch skipped revisions that a rollback had reused |
| | | Lost write 64834 | Two histories had different placement maps with one epoch ([catalog-rollback.md](../design/catalog-rollback.md)) |
| | 8,800 with `--fork-catalog` | Lost write 7957 | The same |
| | | Falsely healthy 4962 | Scrubs skipped files that later became replicas |
| f8e697c | 100,000 | None | |
| | 8,395 with `--fork-catalog` | Hang 8709 | See below |
| f3d6b9f | 100,000 | No recovery 54588 | See below |

From f94dc40 on, a fifth of the plain seeds fork the catalog too, so those runs are harder than the first.

Seed 8709 is not fixed. After a rollback and four emptied disks, no query could read its input, and the only serving
gateway refused etcd, so it answered `unavailable` instead of a final error. Each query took the single slot three times for the
19 s of its unreadable timeout before its client gave up. Ten queued queries ended one after the other, 19 s apart, and
three were left at 300 s. A gateway could fail a resumed job at once if that job has already waited there.

Seed 54588 is not fixed either, and lost nothing. A node joined in the history that a rollback removed. Its disk was then emptied,
returned to service, and lost power 0.6 s later, before the node had saved its catalog label again. With data, no label and no
record, the node refuses even the restored catalog. Accepting every restored catalog would end that, but also admit a foreign
one, so the manual gives the remedy instead. A disk should accept no file before it has the label.

## A machine that has never built nearcut

Commit 4e2a22b, in a minimal Debian 12 root from debootstrap, with no compiler cache: `./run demo` passed. `./run test`
passed the linters, the C++ tests and 1,535 Python tests. Eight deployment tests failed in their set-up, because
entering a mount namespace leaves a `chroot`. With `pivot_root` instead, their file passed in the same root.

## Version 0.2.0

No run of 100,000 seeds was completed. 3,000 seeds at 96d19c7 had no violation, and 12,773 at 5d03226 had one,
[SM3](../bugs/sm3-copy-of-discarded-fork.md).
20,082 further seeds at 7a078fc had three, [SM4](../bugs/sm4-unexplained-seeds.md).

## Version 0.3.0

**The cluster simulation missed its target of 100,000 seeds.** A seed costs about 0.85 CPU seconds, or 0.55 with the tunables below. The seeds ran at idle
priority beside sanitizer runs, at a load average of 60 to 440 on 32 cores, and got one or two cores. They ran in chunks of 25, every tenth with `--bursts`.

| Commit | Seeds, about | Without `--bursts` | With | Violations |
|---|---|---|---|---|
| e8f04e21 | 0 to 3,600 | 3,275 | 350 | None |
| 69a81c75 | 3,600 to 5,200 | 1,450 | 150 | None |
| 320e738b | 5,200 to 5,800 | 525 | 75 | None |
| 7d7d7f05 | 5,800 to 6,500 | 639 | 62 | None |

No query was refused with an unexplained full queue, as one was in [seed 1206 of 83bc39d](../design/replica-pools.md#simulation). That seed was not replayed, and its cause remains unknown.
The check counts only the calls of clients that still wait, so the requests of departed clients may have filled the queue.

The simulation of the schedulers ran seeds 0 to 99,999 at e8f04e21 without a violation, at 6 ms each. They had 74,202 hedged tasks, 258,408 retried ones,
and 141,599 restored partials.

### The cost of a seed

The profile is flat. `malloc` and `free` take 16%, JSON about as much, and the simulator's own scheduler under 10%.
These are the CPU seconds of eight seeds, in two rounds on the loaded machine:

| `GLIBC_TUNABLES`, each with the prefix `glibc.malloc.` | Seconds |
|---|---|
| None | 8.0, 10.3 |
| **`tcache_count=4000`, `mxfast=0`** | 4.7, 6.5 |
| Huge pages, and no trimming | 5.9, 7.9 |
| Both | 5.8, 6.5 |

All but the first 700 seeds ran with the second row. The heap's layout changed the trace of two of the eight seeds, so a replay needs the same tunables.
