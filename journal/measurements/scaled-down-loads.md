# The brief's loads, scaled down to one machine

ddc321e against cfc6eaa, alternated three times on an idle 32-core machine: `./run bench full-size --seed 73 --days 512 --storage 8`, without
and with `--disk-mib-per-second 150`, which also allows 200 requests per second. That is 40 GB at 0.05 degrees on eight storage and three compute
processes, from a cold page cache, through each version's Python client. Sampled cells of every load matched NumPy. No query failed.
It says nothing about coordinators or links at 400 nodes.

## Seconds

The limit is the stored bytes that the queries select, at the disks' rate: 7.59 GB in format 2, and 4.37 GB in format 3. The "fast" disk is the
machine's one virtual disk, which delivered about 4 GB/s to both versions.

| Load | Disks | ddc321e | Its limit | Now | Its limit | Gain of the medians |
|---|---|---|---|---|---|---|
| `brief`: monthly means at a ratio of 4 | Hard | 10.71, 10.72, 10.63 | 6.03 | 3.66, 3.65, 3.85 | 3.47 | 2.9 |
| `monthly`, at 0.5 degrees | Hard | 8.98, 9.09, 9.11 | 6.03 | 3.75, 3.71, 3.79 | 3.47 | 2.4 |
| `batch`: 40 uneven jobs | Hard | 5.95, 5.68, 5.83 | 5.12 | 3.70, 3.67, 3.89 | 2.94 | 1.6 |
| Its median job | Hard | 4.20, 3.79, 3.52 | | 2.40, 3.12, 3.03 | | 1.25 |
| `series`: median; slowest of 60, in ms | Hard | 54, 85, 110; 422, 491, 343 | | 7.7, 7.2, 8.3; 65, 82, 44 | | 11; 6 |
| `brief` | Fast | 2.47, 2.38, 2.42 | | 1.19, 1.14, 1.17 | | 2.1 |
| `mean` of all days | Fast | 2.07, 1.86, 1.89 | | 1.19, 1.11, 1.11 | | 1.7 |
| `monthly` | Fast | 2.27, 2.34, 2.33 | | 1.23, 1.13, 1.13 | | 2.1 |
| `batch` | Fast | 1.89, 1.78, 1.89 | | 1.33, 1.27, 1.39 | | 1.4 |

`brief` has 144 tasks instead of 2,160, and moves 124 MB between nodes instead of 293. Fewer bytes give a factor of 1.74 by themselves.

## Where the time goes now

From `nearcut job profile`, for the storage nodes in the first run. For `batch`, the times are those of its slowest job.

| Load | Disks | Half, 90%, last node | Computing | Disk | Queued work lacks memory or a slot | Idle | Cores per node: user, kernel | The last node |
|---|---|---|---|---|---|---|---|---|
| `brief` | Hard | 3.65, 3.66, 3.66 | 8% | 87% | 0 | 5% | 0.38, 0.07 | Waited for its disk |
| `monthly` | Hard | 3.57, 3.75, 3.75 | 6% | 87% | 0 | 7% | 0.31, 0.06 | The same |
| `batch` | Hard | 3.59, 3.69, 3.69 | 9% | 9% | **76%** | 6% | 0.42, 0.18 | More work, in two runs of three |
| `brief` | Fast | 1.17, 1.19, 1.19 | 25% | 66% | 0 | 9% | 1.19, 0.25 | Its disk, or more work |
| `batch` | Fast | 1.27, 1.31, 1.31 | 32% | 12% | **48%** | 8% | 1.36, 0.52 | Queued work |

Nothing waited for another node or for the client. With eight nodes, 90% is the last one, so this shows no tail.

## What follows

- Single scans are within 1.05 to 1.11 of the disks' limit.
- **`batch` is further from its limit than before,** at 1.25 to 1.32 against 1.11 to 1.16, and its median job ends at 65 to 85% of the run against 60 to 71%. The nodes
  delivered 4.1 GB to their scans, where the limit counts 3.7. Clusters below 32 storage nodes do not use the [new job order](../design/job-order.md).
- The table mislabels that load: a shared scan starts after its prefetch, and until then its work counted as queued. The profile now counts a
  prefetch as a wait for the disk, and a smaller `batch` on hard disks then showed 84% for the disk and 0% for memory.
