# The partial store

## Problem

The disks bound the main job, and a group's queries repeat. Entries need a home that refuses no query, loses no shard, and costs unrelated jobs little.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Memory | Entries borrow 3/4 of the unreserved work and combine pools. Entries in use, and the index, shrink the checkpoint pool, for which nothing waits. | A fixed pool would refuse queries that fit today. The read pool could deadlock two nodes that wait for each other's halos. |
| Disk | Packs of up to 64 MiB for one set of datasets, each with an index file of checksummed records. A purge deletes packs. | A file per run would cost a seek per file at start-up. |
| Finding entries | The task asks the other replicas, and fetches what it lacks | Steering tasks would tie them to a slow node. The first tasks of a job start before any node can report, and every move, hedge and shared scan would miss. |
| Eviction | By saved time per byte with decay, in three classes: unread, read, checkpoints | One order would let a scan displace what was read, and FIFO gives a repeated scan beyond the limit no hit. |
| Full disks | At most half of what shards leave, and a shard's write waits for the eviction | |

The rejected options were not built. Fetching moved 1.5 to 1.8 GB on a working day that selects 277 GB or more.

## A working day: the targets are missed

`./run bench working-day --days 640 --node-memory 512MiB --host-mebibytes 560`: 200 jobs, overlap 4.0, 26% exact repeats, 1.3 GB of shards per node. Sampled
cells of every answer matched NumPy.

| Runs | Cache | Main jobs per hour | Median wait, s | Disk reads, GB | Store writes, GB | CPU, s |
|---|---|---|---|---|---|---|
| A: an idle 32-core machine, alternating | off | 2.07, 2.13, 2.20 | 0.92, 0.85, 0.86 | 20.5 | 0.14 | 266 |
| | on | 2.52, 2.60, 2.26 | 0.42, 0.47, 0.58 | 16.2 | 3.9 | 145 |
| B: one run each, at a load average of 45 | 0.2.0 | 0.87 | 1.58 | 23.4 | | 179 |
| | off | 1.30 | 1.09 | 20.3 | 0.07 | 156 |
| | on | 1.16 | 0.84 | 15.1 | 3.2 | 126 |

That is 1.18 (A) and 0.89 (B) times the jobs against a target of 2, 0.55 and 0.77 of the wait against a third, and 1.3 times the jobs of 0.2.0 against 4.

**Runs A had a flaw.** Their appended days were float32, which widened the dataset and raised the selected bytes by 55%. Compare them only with each
other. A pair of such runs also differed in some bytes, presumably because a job can start on either side of the widening. B appends packed days, and its two runs
have equal bytes. In B, the runs `on` and 0.2.0 shared one physical disk.

What stands in the way:

- **Entries are large beside compressed shards.** A regrid by 5 keeps float64 values, a quarter of the stored bytes. They serve 68% of the selected bytes,
  but the disks move 18.3 GB instead of 20.3. Without those entries, a run had 43% served, 17.2 GB read and 2.1 GB written: the same total as A with them.
- Without the cache, shared scans and the page cache already reduce about 38 GB of reads to 20. The data is only 2.4 times a node's memory here; the default of 2,048 days was not run.
- 340 to 480 reservations per run exceeded the 28 MB for entries in use.

Letting cached tasks skip the scan queue was added because fully cached jobs took up to 2.6 s. Its gain alone was not separated from the noise.

## Jobs that share nothing

`--load unrelated` took 3.73, 3.99 and 4.29 s without the cache and 3.81, 3.97 and 3.52 s with it. **This does not show that the target of 3% is met:** the runs end before the
first sync, and they wrote 0.36 GB beside 1.55 GB of reads. A long disk-bound load should lose up to a fifth, until the store is full and admits only better entries.

## What to try next

Write an entry that saves less than about 30 times its size only while its disk is idle, or once it has been read or computed twice. The first run of a large scan on busy disks
then no longer fills the store. Smaller entries would help both rows.

## Admission at the second miss

Commit 73c4d5d5 keeps regridded steps of ratios 4.6 to 6.5 only when a node computes them for the second time, which a table of hashes records. These are single runs of the working day above with the
cache on, on a busy machine, so compare the bytes. "Steps" and "partials" are the least ratios of chunk bytes to entry bytes for the first miss.

| Least ratio of steps | At the first miss: steps; partials | GB served | Disk reads, GB | Store writes, GB | Seconds |
|---|---|---|---|---|---|
| **16, as before** | All | 139 | 12.7 | 1.1 | 24.1 |
| 8 (that commit) | 16; all | 175 | 13.7 | 2.4 | 26.7 |
| 8 | 128; 64 | 161 | 14.6 | 2.3 | 28.7 |

It was removed again. The likely reason for the added reads is that such entries displace shards from the page cache and are read from the disk themselves. **Twice the jobs is out of reach with float64 steps:** half of the selected bytes are already served,
and the other half is the commonest grid, whose entries are a quarter of the shards that they replace.

### CPU time of jobs that share little

59 large queries of `mixed` on 512 page-cached days, four at a time, selected 41 GB. They took 16.5 CPU seconds with an empty store, against 15.4 and 14.0 without. The store wrote 0.49 GB. Its two threads
for writes had 5% of the profile, and copies, page faults and keys most of the rest, so the cost follows the written bytes: about 4 ms per MB.

| At the first miss: steps; partials | MB written | Served |
|---|---|---|
| All | 506 | 4.8% |
| 128; 64 | 318 | 3.2% |
| 128; 256 | 152 | 2.8% |

**3% would allow about 110 MB.** Even the last row exceeds that, and it would drop the partials of monthly means at a ratio of 4, whose first repeat must be five times as fast. The rule is unchanged.

## Roots of a repeated query

A fully cached repeat at full size took 3.4 s. For 2 s, storage nodes were 45% idle: each of the 74,000 tasks asked the other replica, and its partial went to a combiner that was about 80% busy. The other 1.3 s were a tail of
one combiner, and of tasks that had missed and read their hard disks.

| Option | Assessment |
|---|---|
| Cheaper tasks | The coordinators used 0.6 cores and the combiners 0.8, so 20 times was out of reach. Not built. |
| A combiner that follows from a hash, and looks the root up | A change of the members or an avoided node loses the entry. Not built. |
| **Roots as checkpoints of any job with the same computation** | Nodes already list checkpoints when a session opens. The holder becomes the combiner, so nothing travels. |

On 32 storage processes of a busy machine, monthly means at a ratio of 40 had 5,850 tasks in 450 result segments. The versions alternated three times, each with a first run and five repeats. All checksums were equal.

| | First run | Repeats before | Repeats with roots |
|---|---|---|---|
| Seconds | 2.0 to 2.6 | 0.46 to 1.06 | 0.12 to 0.23 |
| Storage CPU seconds | 21 to 25 | 2.7 to 5.5 | 0.35 to 0.54 |
| Gateway CPU seconds | | 0.27 to 0.29 | 0.09 to 0.11 |
| Tasks | 5,850 | 5,850 | 169 to 224 in the first repeat, then 0 to 29 |

A job without partitions does not wait for the nodes' lists, so its first tasks may run. Why the first repeat has more of them is unknown; on eight nodes it had at most 7. At full size, 20 times needs 1.6 s for 1,800 roots and 134 MB of
results, **which was not measured.** A root above 1/1,000 of its input is not kept, which excludes monthly means at ratios below about 12.

At first, only roots of four or more tasks were kept, on the guess that fewer cached partials serve a repeat as fast. [On 60 machines](../measurements/repair-on-60-machines.md), 768 days gave each of the 1,800
roots three tasks, so no root was kept. The full size has 41 per root. The guess was wrong, and the threshold is now two. A mean with 1,800 roots of three tasks, on eight storage processes of a
busy machine, alternated three times with four repeats each. All results were equal.

| Least tasks of a root | Tasks of a repeat | Seconds | CPU seconds | Input served from the store |
|---|---|---|---|---|
| 4 | 5,400 to 5,417 | 0.32 to 0.68 | 1.5 to 4.0 | 51 to 94% |
| **2** | 0 | 0.16 to 0.33 | 0.4 to 1.2 | 100% |

Another query, or the same after an append, still runs every task. Its regridded steps are now grouped by stored tile. Before, a lookup tested the entries of all tiles on both replicas, which
cost more than the scan for one day of 1,800 tiles on four nodes.
