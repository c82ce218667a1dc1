# The independent check of corrections, format 2 and disk faults

A model that wrote none of the code ran this check in 30 minutes, on 8 cores at a load average of 18 to 64. Its
scripts are not in the repository. It found no wrong value, no lost data, no stale answer and no exceeded budget.
It found two violations under one fault, both fixed since, and one weakened test.

## Method

The cluster had 4 storage nodes, 3 compute nodes and 3 etcd members. Up to six users ran overlapping main jobs on current
and old versions of a dataset of 163 days on 360 x 720 cells. Point series, subsets, a command-line client and four
writers ran beside them. A second dataset had five stored types. The fields were smooth, noisy, repeated, sparse and empty, and their
packing changed between files. Each request and outcome was logged, and each response was checked when it ended.
The comparison detected every one of the cells that were perturbed to test it (447).

| Promise | Check |
|---|---|
| G1 | Values and time axes equal NumPy on a model of each version. Equal computations have equal bits. |
| G2 | The buffers on the wire, compressed or not, are those that the application gets, in sequence, and cover each cell once. About 30% of the streams continue from a cursor in a new client. `resume` completes a killed client's file. |
| G3 | The kernel's peak resident size of each node is within the budget |
| G4, ingests with one failed node | Every query and write succeeds, and no process exits |
| G5 | Every version, tag and filter version is read again at the end, with one more storage node killed |
| Atomic, repeatable writes | A quarter of the appends, insertions, updates, replacements and step removals get a SIGKILL after up to 0.5 s, and are repeated |
| Freshness | No read is older than an acknowledged write of those kinds, a tag, an untag, a deletion, a restore or a registration. Every gateway is asked after each revocation, rotation and change of an access list. |
| Repair | Replication is `healthy` within 120 s of a fault's end |

Nodes were killed, paused, restarted with an empty disk, or partitioned: fully, one way, from half of their peers or from etcd.
Disks were blocked, slow, failing, unwritable, emptied or corrupted. etcd members were killed, paused (also two),
partitioned or emptied. A fault lasted 4 to 14 s. Cold disks were control groups with 12 MB/s and 200 reads per second, whose
shards were evicted from the page cache every second. `repair_delay_seconds` was 3, and 30 in run 3.

| Run | Commit | Disks | Compression | Faults | Verified results | Shared a scan | Buffers | Dataset writes | Filter versions | Access changes | Peak and budget, MiB | Findings |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 1344a77 | Cold | `always` | 16 single, 0 overlapping | 2,711 | 175 | 93,824 | 203 | 139 | 1,084 | 64, 256 | 1, 2, 4 |
| 2 | 1344a77 | Warm | `auto` | 0 single, 10 overlapping | 1,067 | 85 | 29,240 | 75 | 30 | 176 | 51, 128 |  |
| 3 | 1344a77 with fix 1 | Warm | `always` | 13 single, 0 overlapping | 1,710 | 124 | 55,249 | 130 | 55 | 432 | 52, 128 | 3 |
| 4 | eb15b2e | Cold | `always` | 6 single, 2 overlapping | 905 | 98 | 28,665 | 65 | 51 | 380 | 60, 256 | 4 |

## Findings

| No. | Finding | Outcome |
|---|---|---|
| 1 | With one storage node cut from half of its peers, an insertion failed with a false "shards were lost before the commit". The rewriter took an upload with unreachable holders for an absent one, so the gateway excluded no node. | Fixed in eb15b2e. `test_partitioned_corrections.py` failed in 2 of 3 runs before, and in 0 of 3 after. The checker wrote this fix, and nobody reviewed it. |
| 2 | After a disk was emptied, one group stayed `degraded` for over 4 minutes, until the next fault moved it. The node logged that no other node could supply a shard. | It matches the retry of corrected shards that b387e54 fixes. In run 4, three emptied disks were healthy after 18, 29 and 36 s. |
| 3 | A write that was repeated at once after SIGKILL twice failed with a conflict, apparently with its own earlier commit | The error asks for a repetition, which succeeded |
| 4 | On saturated cold disks, a write beside faults took up to 48 s, and a main job up to 51 s. `docs/operations/guarantees.md` states a delay of about 15 s for ingests. | Open. With warm disks the maxima were 14 s and 5 s. No cold run was free of faults, so the delay itself is unknown. |

`test_combiner.py[partition_from_odd_peers]` had failed once with an unknown assertion. It passed 3 of 3 runs at eb15b2e.
Its appends use the rewriter of finding 1, but that cause is not confirmed.

## Caveats of the manual

| Caveat | Result |
|---|---|
| More than one failure can end a query with an error | No query or write failed in 12 sets of two or three faults |
| A failed or interrupted write may have been applied | It was applied wholly or not at all; see finding 3 |
| A gateway may answer 503 instead of confirming freshness | None accepted an outdated token or access list |
| Two lost disks can lose data; leases in a paused virtual machine; unnoticed rollbacks; hundreds of TLS peers; no quota on ingests; downloads with curl cannot resume; expiry of cursors | Not tested. They remain limits of the product. |

## Changed tests

The changes from 96f0f75 to 47f8650 were read. No limit, timing, workload or seed in `tests/faults` changed.

| Change | As strict? |
|---|---|
| `test_user_with_small_and_large_queries_gets_one_share_of_storage_link` turns compression off | **No.** With compression, which is the default, one user gets 3.5 to 5.7 shares on a busy machine. That [defect](../design/client-link.md) is open. |
| Two other placement tests turn compression off | Yes for uncompressed results. A new test covers one compressed case. |
| The test of a reducing chain compares link bytes with transferred bytes | Nearly. Its factor of 10 now refers to the compressed result. |
| The simulation's final read skips a dataset without an acknowledged write or an observed version | Slightly weaker, but no promised data is skipped |
| The simulated operator chooses a backup by the witnesses, and retries a restore once | It follows the new quorums. The retry tolerates one failure of any kind. |
| The simulated `fstat` no longer meets disk faults | Weaker; it matches local file systems only |
| The scheduler simulation draws its tuning in half of the seeds | Broader, but each seed is now another scenario |
| `full-load` assumes results 3.3 times smaller, and its limit includes the processors | Its figures are not comparable with earlier ones |
| Shared vectors replace the tests of both reconnect policies | More exact. Refusals of an accepted query now end it after 30 minutes; the old tests required no limit. |
| The tests of merging tails, of pages without a preceding state, and of two segment shapes were removed or reversed | They follow removed or changed behaviour |

The other changes add checks, rename, or isolate a test from earlier ones.

## Not checked

Power loss, clock jumps, stale or full disks, rollbacks of etcd, TLS, slow links, more than four storage nodes, `--purge`,
`--part`, concurrent writers of one dataset, format 1, outputs other than NetCDF, OPeNDAP, the console, and fairness.
The record says nothing about repeated work after a fault or the memory of filter hosts. No fault outlasted the 30 s after
which a query names unreadable segments. No node used half of its budget, so the runs say little about overload.
