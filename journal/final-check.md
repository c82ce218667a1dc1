# The final independent check

A model that wrote none of the code reviewed the changed tests, recorded clients under faults, and ran
every command of the interface. The machine had 8 cores and a load average of 25 to 50.

## Tests that were changed after they failed

The first three changes precede the first commit of `tests/faults`, so their earlier form is known only
from `fault-tests.md`.

| Change | As strict? | Justified? |
|---|---|---|
| `durability` ignores uploads that compaction superseded | Yes. It also requires exactly 16 shards, so the filter cannot empty the set. | Yes. The version does not name those uploads. |
| The streamed scan has smaller segments | Yes. The limits are unchanged. Its lost tasks are smaller, but `finished_work` was set for tasks of that size. | Yes. A scan that has ended tests no fault. |
| Scans restart if one ends before the fault | Yes. All rounds are checked, so a failed scan still fails the test, and one fault is injected once. | Yes. Only the precondition is retried, at most 5 times. |
| `DetectsEachInjectedDefect` searches 5,000 seeds, not 300 | **No** for `disconnect_unreported`: the limit exceeds the 1,000 seeds of the regular test, which may therefore miss that defect. After this review, the other five have 300 seeds again. | Partly. It still shows that each check can fail. |
| The placement test has 32 tasks, not 16 | **No.** At 16 tasks the ratio is 1.24, against a limit of 1.1. | **No.** The test was right and the system misses the target. `docs/scheduling.md` states that limit. |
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
