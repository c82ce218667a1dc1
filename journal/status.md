# Status of the targets of 0.3

**Nothing of 0.3 has run at full size yet.** "Locally" means processes on one 32-core machine, mostly beside other work; the
linked entries have the methods. A target that is met only locally or in simulation still needs that run.

## 43: Layout and CI

| Target | State | Evidence |
|---|---|---|
| The layout matches `docs/architecture.md`; version 0.3.0; journal index | Met | |
| No test imports another | Met | ruff enforces it |
| Three intermittent tests | Met; one cause is inferred. Three others failed once each under heavy load, and one of those is open. | [Entry](bugs/intermittent-ci-failures.md) |
| `./run check` in 3 minutes | Not timed | |
| `.ci/run` under 25 minutes without caches; three consecutive passes | Not shown: a run beside other work took 15 to 22 minutes | |
| Record fields for pools and jobs, the `cache` pool, a service class for `is_small` | Not reached | Left to their first users |
| Measure prefix sharing again | Not reached | It needs the partial store |

## 33: The brief's query

| Target | State | Evidence |
|---|---|---|
| `nearcut job profile`, `./run bench full-size` | Met | [Profiles](design/job-profile.md), [a local run](measurements/scaled-down-loads.md) |
| Canonical order; one task per run | Met: 73,800 tasks for 863,409 | [Order](design/reduction-order.md), [tasks](design/period-tasks.md). Spatial tiles that are divided for memory, and registered reducers, still depend on the query. |
| The brief's query in 68 s, also with faults at 70% | Not reached | Locally, at a quarter of the rates, [partitions](design/partitions.md) take 1.13 (C++) and 1.22 (Python) times the link's limit. |
| Monthly over whole-period means, 1.1 | Met locally: 1.05 | Four nodes do not load a coordinator |
| No coordinator thread above half a core | Not reached | [Calculated](design/coordinator-threads.md): 0.37 |
| Monthly means on hard disks, 1.15 times the limit | Met locally on generated data: 1.01 to 1.11. **Missed** on real data: 1.24 to 1.56. | [Layers of 2.2 MB meet the limit on requests](design/direct-reads.md) |
| 40 uneven jobs, 1.25 times the limit | Met on 32 local nodes without a limit on requests: 1.22. **Missed** on 8 with it: 1.25 to 1.32. | [Job order](design/job-order.md), [the local run](measurements/scaled-down-loads.md) |
| Their median job at 33% | **Missed:** 43 to 49% in simulation, 54 to 58% on 32 local nodes, and 65 to 85% on 8 | A short job's scans also read for longer ones; its limit is 28 to 33%. |
| Their tail of 3%; no job over twice its equal share | Met in simulation | The tail of 0.2.0 was not reproduced. |
| No reconnection without a fault | Not reached | [The 172 were not reproduced](design/false-suspicion.md). One run on nodes of 96 MiB had 56, whose causes were not recorded. |
| A scan during a repair, 1.3 | Met locally: 1.3 | |
| 40 jobs on one tile, 1.5 | **Missed;** the overflow was built and removed | [Sending the input costs as much as running the job](design/hot-regions.md) |
| Python's files at 0.8 of the command line | Not shown: 0.5 to 1.8 under load | [Partitions](design/partitions.md) |
| Fault tests and simulations of partitions; clients of 0.2.0 | Met | |

## 34: The meaning of sources

| Target | State | Evidence |
|---|---|---|
| The source profile; no word matching in queries | Met | [Profile](design/source-profile.md), [bound plan](design/bound-plan.md) |
| The tests of `reports/` | Met: 39 of 40, and the NCO case through `--missing-value`, as the issue allows | |
| No known issue describes a wrong value under default settings | **Missed:** U1 and C8 (OPeNDAP), O6 and U16 (stale answers) | Their entries show no fix in the server. Four kinds of file do not decide their meaning; the manual states the rule. |
| SM4; excuses by state; expected failures by symptom | Met: no acknowledged file was lost | [SM4](bugs/sm4-unexplained-seeds.md) |
| Refuse an untested etcd | Met | |
| Entries for the remainders | Met; TO2, TM1 and VC4 have no test | |
| `docs/source-metadata.md` at half its length | Met: 757 of 1,462 words before later fixes | |

## 35: The catalog at 1,000 nodes

All on 150 processes with a proportional CPU quota: [relays](design/catalog-relays.md), [memory](design/catalog-memory.md).

| Target | State |
|---|---|
| Start: the first query in 15 s, `healthy` in 45 s | Met locally: 7 s; 8 to 17 s |
| Idle: 0.3 cores per member | Met locally: 0.05 to 0.11 |
| etcd paused or starved | Met locally: writes after 5 s and 2 s, no move |
| A member is lost; a rack leaves: no failed write, p99 of 2 s | No write failed. **Missed:** 2.4 s and 3.0 s, at a load average above 100. A write has about ten etcd calls. |
| 10,000 users and 100,000 versions in 512 MiB | Met when idle: 63 MiB. Some passes and a relay's responses are outside the pools, and a restart is not `ready` for minutes. |
| An overload test that fails on 0.2.0 | Met |
| 1,000 nodes on separate machines | Not reached |

## 36: Reuse

The [bound plan](design/bound-plan.md) with normal forms is met. The partial store, baselines, `working-day` and all targets are not
reached. A regridded cell's bits can still differ for a box across the longitude seam, which its keys must respect.

## 37: Bytes and CPU time

| Target | State | Evidence |
|---|---|---|
| Stored bytes read: 2.5 times fewer (real), 1.55 (generated) | Met: 2.7, 1.8 | [Format 3](design/shard-format-3.md) |
| A point series reads a quarter | Met on generated data with a mask: 0.19. Real: 0.26. Without a mask: 0.37. | |
| Parity; `dataset rewrite`; ingest no slower | Met, except that `generate` and a single day of 16 variables take 1.1 times as long | |
| GB per CPU second: 4 times (real), 3 (generated) | **Missed:** 2.1 to 2.5, and 1.6 to 1.7 | [Without any kernel time, 3.2 and 2.1](design/direct-reads.md); [profile](design/fused-path.md) |
| `shapes`: 2 times, none below 0.9 | **Missed:** 1.0; nine of 32 below 0.9, the worst 0.65 | Masks that need both layers decode 2.3 times as slowly |
| 4.5 times Numba, 60 times Dask | **Missed:** 2.3 and 27, as 0.2.0 | [The fused path only makes up for the integer regrid that it replaced](design/fused-path.md#why-peers-gained-so-little) |
| Storage 1.05; queries without a mask 1.1 | **Missed:** 1.06 to 1.17, and 1.41 for one real day of small shards; 1.1 to 1.4 | Parity takes at least 8 KiB per shard |
| No page cache churn | Not done | Direct reads save a tenth of the CPU time |
| The mean of 20 TB in 15 s | Not reached | |

**Slower than 0.2.0:** queries that read both layers of packed data run at 0.65 to 0.84 of its rate, and 16 overlapping jobs of which four do so at 0.68.
Ten of 240 sampled queries that 0.2.0 ran on nodes of 64 or 128 MiB are now refused for memory.

## 38: Detached jobs

`JobRunner` is met. The rest is not reached; there is a [design](design/detached-jobs.md).

## 39: Small queries

Cost after pruning is met, and 100,000 unsorted points read 0.79 scans. The rest is not reached.

## 40, 41, 42, 44

Not reached, except that filters have one descriptor each (41), shards have parity (40), and the known issues have their own page (44).

## 45: Promises

Independent testers (models) tried format 3, results under faults, the catalog's relays and the source profile, and reviewed the changed
tests. They found three kinds of wrong value in appends and eight other bugs, which are fixed. One test is weaker than before: the bound on an
append's written bytes excludes parity and padding. Whole sanitizer runs, 100,000 seeds and the full-size run are not reached.
Six test files under ThreadSanitizer showed no race, but 14 of their 72 tests failed after its stacks overflowed; they are larger now, and that run was not repeated.
