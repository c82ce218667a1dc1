# The final check of histories for 0.3.0

An independent tester (model) listed the [promises](../../tests/faults/README.md), and recorded clients under faults with
[`./run history`](../../docs/internals/simulation.md#random-histories). The machine had 32 cores and a load average of 60 to 440.
**No run had a violation.** The last three runs are the final check, with new seeds. The last one follows every change of the product, and was run by the author of its last two fixes.

| Commit | Seed | Topology | TLS | Memory, peak (MiB) | Faults | Results compared | Writes | Detached jobs | Partitioned and cached | Restored checkpoints |
|---|---|---|---|---|---|---|---|---|---|---|
| e8f04e21 | 1 | `one-node` | Yes | 512, 95 | 7 | 346 | 49 | 20 | 28 | 6 |
| | 2 | `two-nodes` | Yes | 512, 136 | 19 | 1,901 | 328 | 166 | 189 | 42 |
| | 3 | `three-racks` | No | 512, 149 | 21 | 2,252 | 372 | 201 | 235 | 42 |
| | 4 | `one-node` | No | 128, 83 | 19 | 2,167 | 387 | 163 | 167 | 30 |
| 1d45b4f9 | 5 | `five-racks` | Yes | 192, 76 | 13 | 1,262 | 255 | 112 | 121 | 31 |
| | 6 | `two-nodes` | No | 512, 114 | 12 | 1,173 | 268 | 97 | 110 | 25 |
| 69a81c75 | 11 | `one-node` | Yes | 96, 65 | 19 | 2,336 | 521 | 178 | 181 | 43 |
| | 12 | `three-racks` | Yes | 128, 86 | 23 | 2,099 | 493 | 163 | 208 | 55 |
| 320e738b | 13 | `five-racks` | No | 512, 120 | 16 | 1,682 | 426 | 127 | 130 | 43 |
| **7d7d7f05** | 101 | `one-node` | No | 128, 73 | 12 | 1,049 | 232 | 67 | 85 | 29 |
| | 102 | `five-racks` | Yes | 512, 95 | 14 | 855 | 211 | 57 | 77 | 25 |
| **94c61cf2** | 103 | `two-nodes` | No | 512, 139 | 12 | 1,230 reads | 263 | 93 | 123 | 28 |

The faults include the 5 to 10 of each run's last phase. The last two columns count queries of the command line. Seeds 1 to 3 lacked partial partitions, terminations,
corrupt partial stores and drains, and seeds 1 to 5 only killed the nodes of the last phase. In seeds 101 and 102, the two clients failed only while all processes were down.

## Injected bugs

| `NEARCUT_MUTATION` | Outcome |
|---|---|
| `count_partial_twice` | Eleven violations of `reference_equality` with 30 s of faults |
| `omit_second_replica` | Missed at first: the last phase began with a restart, at which nodes copy what they lack. It now writes before each loss of a disk, and reports `availability`. |

## Second checks of earlier fixes

These ran once each on real processes, at 69a81c75, and found no bug.

| Fix | Further cases |
|---|---|
| [A save over ingested data](../bugs/saved-over-ingested.md) | An ingest that takes over a saved name with `--expires`, also after a deletion, does not expire, and is neither refreshed nor replaced by a save. Names of job results are refused. A save between the parts of an ingest, and one under a restricted name that has no data yet, harm no ingested data. |
| [An ingest of three replicas](../bugs/ingest-replica-count.md) | With a pause between the parts, each shard has three files. After a purge or a save between them, the last part fails and names the part to repeat. |
| [A substitute in maintenance](../bugs/maintenance-substitute.md) | The files written during the maintenance regain two copies after a node that holds them is lost, drained, paused during a write, or has them deleted. |
| [The attempt of a new job](../bugs/attempt-of-new-job-removed.md), [a completed job's version](../bugs/completed-job-before-lease-expiry.md) | No job of the histories failed, and no read after a job or a refresh was stale. |

The fixes of ingests, named inputs and Python filters had no second check here.

## What the histories do not cover

- Power loss, corrupt or failing disks, and the restore of a catalog. The cluster simulation has these, but no detached jobs, saved datasets or swaths.
- Quotas, cancellations, removed steps, and pixel lists or match-ups of swaths.
- Failed requests for Zarr and tiles: they use one gateway, and a correction ends a Zarr read, so only their values are checked.

The result of a job has two replicas even if its inputs have three. The manual did not say so, and now does. The histories with two failures therefore save their results under a name with three.
