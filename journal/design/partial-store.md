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
