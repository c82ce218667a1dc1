# The final independent check

A model that wrote none of the code reviewed the changed tests, recorded clients under faults, and ran
every command of the interface. The machine had 8 cores and a load average of 25 to 50.
A [second check](#the-second-check) covers the changes after 95c3d04, and a [third](#the-third-check) those after 79519b0.

## Tests that were changed after they failed

The first three changes precede the first commit of `tests/faults`, so their earlier form is known only
from `fault-tests.md`.

| Change | As strict? | Justified? |
|---|---|---|
| `durability` ignores uploads that compaction superseded | Yes. It also requires exactly 16 shards, so the filter cannot empty the set. | Yes. The version does not name those uploads. |
| The streamed scan has smaller segments | Yes. The limits are unchanged. Its lost tasks are smaller, but `finished_work` was set for tasks of that size. | Yes. A scan that has ended tests no fault. |
| Scans restart if one ends before the fault | Yes. All rounds are checked, so a failed scan still fails the test, and one fault is injected once. | Yes. Only the precondition is retried, at most 5 times. |
| `DetectsEachInjectedDefect` searches 5,000 seeds, not 300 | **No** for `disconnect_unreported`: the limit exceeds the 1,000 seeds of the regular test, which may therefore miss that defect. After this review, the other five have 300 seeds again. | Partly. It still shows that each check can fail. |
| The placement test has 32 tasks, not 16 | **No.** At 16 tasks the ratio is 1.24, against a limit of 1.1. | **No.** The test was right and the system misses the target. `docs/internals/scheduling.md` states that limit. |
| The straggler test compares work fractions 0.1 and 1, not 0.02 and 0.2 | Yes for growth with job length: the factor 10 and the limit of 1.1 are unchanged. The old pair gives 1.11. | Yes. Peak memory is 123, 136.5, 136.5, 136.5 and 139 MiB at 0.02, 0.1, 0.2, 1 and 4. |
| The `UnpinnedJob` test was rewritten | Yes, for the present contract. Neither version covers a failed or concurrent derivation. | Yes. Pinning a plan later was removed. |

`FindsNoViolationInSeedsThatOnceFailed` names four seeds. Later scheduler changes shifted the random draws,
so these seeds probably no longer reach the states that failed.

## Promises that `tests/faults` does not check

A separate script, which is not in the repository, ran these clients together on 4 storage nodes, 3 compute
nodes and 3 etcd members. One node at a time was killed, paused, restarted with an empty disk (not etcd) or
drained, for 3 to 12 s.

| Promise | Check of the record |
|---|---|
| G1 and G4 for analyses and registered filters | 13 chains give the bytes of their fault-free run: the main job, a subset, percentiles, a climatology, an anomaly index, heatwaves, a rolling mean, a histogram, two datasets, points, and three with registered filters. The main job and `warm_spell` also equal NumPy. |
| G2 with a saved cursor | 30% of the streams are closed at a random buffer, and continue in a new client |
| `resume` of every output format | After SIGKILL of the client, NetCDF, Zarr, CSV and PNG have the fault-free bytes |
| G5 for filters | Each acknowledged version runs at once, and again after all faults with one more storage node killed |
| Appends beside repairs and drains | Every append succeeds; reads equal NumPy and are never older than the last acknowledgement |
| A deleted version stays readable | A cursor continues after `dataset delete` and garbage collection; the name is reused with other data |
| Revocation | Every gateway that answers refuses the token after `user revoke` |
| G3 with child processes | The summed resident size of a node and its filter hosts, sampled about every 0.25 s |

| Run | Commit | Faults | Queries | Appends | Registrations | Resumes | Deletions | Revocations | Peak and budget, MiB | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | about 1227bd9 | 7 | 138 | 91 | 45 | 26 | 17 | 35 | 106, 256 | 1 revocation |
| 2 | about 1227bd9 | 9 | 141 | 99 | 51 | 25 | 20 | 40 | 101, 256 | 0 |
| 3 | about 1227bd9 | 10 | 160 | 85 | 33 | 16 | 13 | 35 | 80, 128 | 0 |
| 4 | 236d534, after the last fixes | 10 | 135 | 86 | 45 | 26 | 16 | 36 | 111, 256 | 0 |

Equality with a fault-free run cannot find a deterministic wrong value, such as that of `derive` in large
buffers, which AddressSanitizer found meanwhile. On 236d534, 15 chains on a 360 x 720 grid equalled
NumPy, each with two segment shapes and both placements.

Neither check covers power loss, clock jumps, a hanging disk, TLS between nodes under faults, or more than
four storage nodes. Registered filters and analyses were not run under partitions.

## Findings

Every command line, the query, the Python example and the statistics keys worked as written. About 40
invalid inputs each gave an error that names the cause.

| Finding | Outcome |
|---|---|
| `generate` replaced an ingested dataset of that name without a warning. Its shards would be collected a day later. | Fixed, and the reproduction is refused |
| `ingest` without `--replace` replaced a dataset by files with the same time steps on a smaller grid | Fixed, and the reproduction is refused |
| A gateway that was paused during a revocation accepted the token just after it continued | Documented, like the gateway that is cut off from etcd |
| After an excluded node returned, the cluster took up to 65 s to become healthy, with under 100 MB of data | Repair synced for each retained version; see `repair-syncs.md` |

## The second check

Another model that wrote none of the code checked the changes from 95c3d04 to 6462392, on 8 cores at a
load average of 30 to 75. Its scripts are not in the repository. It found no wrong value and no lost data.

### Values

Expected values come from NumPy on generated NetCDF files. These have seven stored types, one-byte flags
whose fill value, valid range and packing change between files, sparse and constant fields, levels,
widths of 13 to 5,760, and odd segment shapes. The comparison detected 100 of 100 perturbed cells.

| Check | About e4556f7 | 6462392 |
|---|---|---|
| Random chains: up to three compound masks, boxes across tiles and the seam, a second dataset, conservative regrid, points, percentiles, registered filters. Each runs with automatic placement and a random cut. Three quarters have a nonzero result. | 3,969 | 431 |
| Of those, equal bits with scalar, AVX2 and AVX-512 code | 1,200 | 192 |
| Bilinear regrid, infinities, heatwaves, percentiles of up to 40,000 steps | 122, on all three | 122 |
| A mask in the reader equals the same mask written with arithmetic, before ten other filters | 78, on all three | 78 |
| Data and filters that the earlier binaries wrote can be read, appended to and repaired | Yes | Not run |

### Faults

Twelve clients ran together through Python, the command line and HTTP, on 3 compute nodes and 3 etcd members.
One node at a time was killed, paused, partitioned (fully, one way, from some peers or from etcd) or
restarted with a stale or empty disk; or 15% of its shards were damaged; or etcd lost its quorum.

| Promise | Check of the record |
|---|---|
| G1, G4 | Random chains and six overlapping scans complete, equal NumPy, and have the bits of every other run |
| G2 | Buffers are in sequence and cover each cell once, also across saved cursors. `resume` completes a killed client's file. |
| G3 | The resident size of a node and its filter hosts is within the budget |
| G5 | Acknowledged appends, replacements and filter versions are readable at once, and at the end with one more node killed |
| Appends | They cross time pages, overlap stored steps, and are killed and repeated. Of two conflicting ones, at most one succeeds. |
| Replace guard | No `ingest` or `generate` without `--replace` discards steps, also when it races an append |
| Revocation | No node accepts a token after `revoke` or `rotate` (about 19,000 requests), and no gateway calls a new token invalid |
| Cancellation | A job reported as cancelled ends its stream with that error |

| Run | Commit | Storage nodes | Faults | Verified queries | Appends | Registrations | Revocations | Peak and budget, MiB | Findings |
|---|---|---|---|---|---|---|---|---|---|
| 1 | about e4556f7 | 4 | 13 | 345 | 55 | 52 | 125 | 74, 256 | 6 |
| 2 | about e4556f7 | 4 | 13 | 344 | 83 | 45 | 153 | 47, 96 | possibly 3 |
| 3 | about e4556f7 | 4 | 9 | 700 | 153 | 0 | 128 | 44, 80 | 2, 3 |
| 4 | about bb5b53f | 4 | 13 | 520 | 98 | 48 | 85 | 58, 128 | |
| 5 | about bb5b53f | 32 | 6 | 224 | 61 | 38 | 68 | 66, 256 | |
| 6 | 6462392 | 4 | 22 | 954 | 104 | 78 | 105 | 85, 256 | 4, 7 |
| 7 | 6462392 | 4 | 6 | 264 | 54 | 20 | 37 | 43, 80 | 5 |

Documented refusals are not counted: queries that can never fit, downloads from a small or failed gateway,
and ingests that lost a race.

| No. | Finding | Outcome |
|---|---|---|
| 1 | If etcd lost its quorum during a user change, every user token got 503 for the whole outage (1 of 10 separate trials) | bb5b53f: 0 of 37 trials. `docs/operations/security.md` states the remaining case. |
| 2 | At 80 MiB, automatic placement sent tasks to compute nodes whose work pool they exceeded | Fixed in 6462392; the reproduction passes |
| 3 | A scrub request during a pass was dropped, so damaged shards stayed in a `healthy` cluster | Fixed in f5ecf59; all damage in runs 6 and 7 was repaired |
| 4 | Just after a partition, one new query was refused for a user limit that was not reached. By reading, a query that reconnects while a quota request is in flight uses the new query's grant. | Open at 6462392. The error asks for a retry in 1 s. |
| 5 | At 80 MiB, one query was admitted and then failed because a task exceeded a storage node's work pool by 3% | Fixed in 976f53c; see `admission.md` |
| 6 | An empty node took 86 s to restore about 50 MB of small shards from disks that queries saturated at 6 MB/s | Ten times faster since; see `repair-syncs.md` |
| 7 | Three threads whose first `to_xarray` calls overlapped got an `ImportError` inside Dask | Open; probably xarray's lazy import of Dask |

### Changed tests and benchmarks

| Change | As strict? |
|---|---|
| The resume test holds the download in a proxy before the kill | Nearly. The assertions are unchanged, and the scans' coordinator now always dies. The gateway may already have finished the held job. After this review, the proxy has a fixed receive buffer and the test asserts that the job still runs on the gateway that it kills. |
| Two directed tests replace `FindsNoViolationInSeedsThatOnceFailed` | Yes. The seeds were probably stale. |
| Memory tests run under sanitizers without their memory assertion | Yes. They were skipped there before. |
| The tests of slow shared-scan members and of the link cost expect new rules | Yes, for the changed behaviour |
| The placement test covers 8, 16 and 32 tasks | Stricter; this restores the case above |
| `straggler` took its ideal time from the measured query's own CPU times | **No.** After this review (b795b71), it reports the worse of that ratio and the one from solo rates. It also pins the copies to CPUs, so earlier figures are not comparable. |
| `limits` reports the median of three subsets instead of one | Yes, and it prints each round. The first round no longer decides the figure. |

The other changes to existing tests and benchmarks add checks, rename, or speed up a peer.

Not checked: power loss, clock jumps, hanging or full disks, TLS, slow links, two failures at once,
OPeNDAP, the console, Zarr sources, outputs other than NetCDF, repeated work after a fault, and all speeds.
No node came near its memory budget, so these runs say little about overload.

## The third check

A third model that wrote none of the code checked the changes from 79519b0 to 66a7e51, on 8 cores at a
load average of up to 45. Its scripts are not in the repository. It found no wrong value, no lost data and
no exceeded budget. It found queries that failed although at most one node had failed.

### Method

Clients ran on 4 storage and 3 compute nodes, always with TLS: Python, the command line (NetCDF, Zarr and
CSV), file downloads, OPeNDAP in netCDF4-python, and an HTTP client written from `docs/internals/result-stream.md`.
One node at a time was killed, paused, partitioned, restarted with an empty disk, or given a full disk or
damaged shards; or etcd lost its quorum. A separate program checked the record. It detected 240 of 240
perturbations of ten kinds, such as one changed cell, a repeated buffer or an omitted segment id.

| Promise | Check of the record at 66a7e51 |
|---|---|
| G1 | 4,409 results equal NumPy on the source files. Equal queries on equal segment shapes have equal bits. |
| G1 without a replica | With both replicas damaged, killed or paused, 35 errors name exactly those segments, and 5 OPeNDAP reads fail. No output appears, and all 25 resumes succeed later. |
| G2 | 52,352 buffers are in sequence and cover each cell once. Outputs are correct after 332 client kills, also unaligned subsets of over 128 MiB. |
| G3 | The kernel's peak resident size of each node, and its sum with the filter hosts about every 0.3 s, are within the budget |
| G4, admission | Every accepted query completes, except for finding 6. 571 shared a scan, and 513 ran a registered filter. |
| G5, repair | 99 reads see all acknowledged appends. After each repair, every shard has two replicas with its original checksum. |
| Full disk | An ingest names the full node, and succeeds later. 8 outputs on a full tmpfs or ext4 fail explicitly, and complete once there is space. |

| Run at 66a7e51 | Query clients | Faults | Verified results | Peak and budget, MiB |
|---|---|---|---|---|
| Overload, 400 idle connections | 90 | 6 | 930 | 45, 64 |
| Overload, 600 idle connections | 200 | 3 | 735 | 58, 80 |
| Small shards, repairs, full disks | 30 | 5 | 919 | 54, 96 |
| Shared scans | 58 | 5 | 1,364 | 62, 128 |
| Links of 100 Mb/s, full disks | 28 | 4 | 273 | 56, 128 |
| Links of 25 Mb/s, two runs | 14 | 0 and 6 | 141 | 69, 192 |
| Large outputs, unreadable segments | 2 to 8 | 5 | 47 | 60, 192 |

Overload filled the work pools and the queues, but no node used more than 72% of its budget.
Documented failures are not counted: 311 temporary refusals, 266 queries that can never fit, and 3 OPeNDAP
reads from the failed gateway. Only the HTTP client can tell whether a refused query had been accepted.

### Findings

Each reproduction was repeated once on 66a7e51, and that of finding 4 twice.

| No. | Finding | At 66a7e51 |
|---|---|---|
| 1 | With a full plan pool, a plan larger than the `request` pool got 503 instead of being queued | Documented. A new query still gives up after 60 s. |
| 2 | On a saturated link of 100 Mb/s that drops packets at the sender, gateways suspected working nodes, and 2 of 14 OPeNDAP reads failed. With drops after the sender, as in a router, none failed. | No such failure. False suspicions remain, and streams reconnect. |
| 3 | With two paused storage nodes and a timeout of 4 s, `unreadable_segments` took 43 to 99 s | 9 to 25 s |
| 4 | After a gateway was killed, 2 of 6 running queries with bodies of 44 KB failed at 64 MiB. A full `request` pool answered 429 without `Retry-After`. This violated G4. | 6 of 6 complete |
| 5 | At 25 Mb/s without any fault, 10 of 54 queries failed with a false `unreadable_segments`. Slow remote reads were hedged, abandoned and retried. | 54 of 54 complete |
| 6 | One `nearcut resume` ended with a temporary refusal instead of waiting. By reading, its client was killed before it saved a cursor, so the query counted as new. | Open. The error says to resume again. |

### Changed tests and benchmarks

No existing test became less strict between 79519b0 and fa05517.

| Change | As strict, and justified? |
|---|---|
| `mixed` uses 1.5 instead of 2 worker threads per processor | Yes, it follows the new default of `cluster up`. That default was chosen on this benchmark, so part of the lower latency is configuration. |
| `mixed` waits until its client processes have started | Yes. The load and the measured time are unchanged. |
| The simulated client no longer reports remote jobs | Yes. The product lost that call, and the fairness test is unchanged. |
| `SlowClientsLeaveSaturatedLinkToOtherUsers` replaces a new test of stalled clients | The limit rose from 0.90 to 0.95, but its slowest clients read 20 KB/s instead of nothing. |
| The deployment and manual tests run the manual's own commands | Stricter, although `ssh` and `systemctl` are fakes |

The other changes add assertions, rename or move tests, or share helpers.

Not checked: power loss, clock jumps, hanging disks, link delay, more than four storage nodes, fairness shares,
repeated work after a fault, revocation and roles, registrations during faults, PNG, the console, and all speeds.

### Repetition at 435f081

One overload run at 435f081 (90 query clients; a kill, a pause and a partition of both a storage and a compute node)
had no violation in 811 results and 10,136 buffers, with a peak of 48 of 64 MiB; 15 temporary refusals and 206 queries
that can never fit are not counted. By reading, the early CPU permit for urgent work adds no wait that could deadlock,
and still requires precedence over the preempted holder. Each early grant asks one more holder to yield, so
`permit_count` bounds the other holders, but not those that have yet to reach their yield point.
That change was [removed again](../design/dispatch.md) in bd52a3b, so the check of 66a7e51 covers the release build.

## The fourth check

[round-2-check.md](round-2-check.md) covers corrections, shard format 2, disk faults and overlapping faults.
