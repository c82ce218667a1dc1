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
