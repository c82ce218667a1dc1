# Detached jobs

## Problem

A job lived as long as its HTTP request. A client that was away for 30 s lost the unsent work of a long scan, and sharing a result meant
downloading it and ingesting it again. The brief's result has 55 GB, and one connection carries 60 MB/s, so it cannot pass through one gateway.

## Choices

Only the chosen design was built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Who assembles shards | The storage nodes, from frames that any gateway forwards | The gateways, as first designed. Result tiles follow the *input's* segments and begin at the box, whereas a dataset's segments are regular. A segment would span partitions, or each partition would compute its borders again, and a row of tiles times all steps (3 GB) would wait on a gateway with an ingest pool of 2% of its memory. |
| | | One padded segment per result segment: an exact cursor, but `--save-as` would write everything twice |
| The cursor | The shards, and the logged frames of unfinished shards | The shards alone: one missing shard repeats up to eight result segments around it |
| Syncing the logs | Never. Frames have checksums, and can be recomputed. | About 500 syncs per node during a scan of 15 s, on disks of 200 operations per second |
| Which replicas get frames | All | One, with the others copying in the commit: half the traffic, but a failed node of a small cluster then loses a part of nearly every result segment |
| The record of an unfinished job | About 300 bytes in the cached catalog; the query and the history outside it | All outside, as first designed: gateways would poll or watch for jobs, and expiry would read etcd to find pinned inputs |
| The owner | A ranking by hash, and probes between its first three gateways | A claim or lease in etcd: writes that grow with faults and with a slow etcd |
| Keeping the attempt open | It lasts as long as the job's record | Renewals: an event on every node every 10 s for each job |
| The end | The transaction that publishes the dataset deletes the record | Two transactions: a cancellation or a second owner could come between them |
| Fetching | An ordinary query of a hidden dataset, so partitions, resumption, formats and both clients needed no change | Storing the frames, with a reader, repair and garbage collection of their own |

A job has three transactions beside the publications of its writes: the submission, the opening of its attempt and the commit. `job wait`
reads etcd only once the job has ended.

Segments are about one result tile wide and have 4 to 16 MiB, with runs of one segment. The default layout would give the brief's result about 240
shards of up to 256 MiB in 80 runs: at most 160 of 400 disks would write, all after the scan.

## What was wrong at first

- **A failed partition discarded its checkpoints.** The owner completed the job's slot after each round, which tells all nodes to free the
  job's work. A round with a failure now ends its slot with that error. Unreadable input discarded them too.
- **An owner that reached etcd and the other gateways, but no storage node, kept its job.** The first rule asked only whether a gateway could
  work at all. A gateway now reports each job that has stored nothing in three tries, and skips its own tries while another runs that job.
- **The first fault tests limited the disks' read rate,** which also slowed the repairs between them to a minute each. They now limit the workers' CPU share.

## Faults at 70%

`./run bench detached-faults`: 2.3 GB on four storage nodes that read 5 MB/s each, so a scan takes 14 s. One run, on 32 cores at a load of
about 90. Every result equalled the attached one. The figures are bytes read, over those of an undisturbed detached job.

| | A mean over time | Daily maps (380 MB) |
|---|---|---|
| Every process is killed (target 1.10) | 1.03 | 1.02 |
| Two nodes that share data are away until the job waits | **1.53** | **2.34** |

The second row is probably the coordinators' search for further unreadable segments, which reads the remaining input; that was not measured
separately. The search ends after 25 s, so its share falls with the length of a scan. A detached job could omit it, and take the
segments without a reachable holder from the placement map.

## The cost of writing

Saving 1.2 GB of daily maps on four storage nodes of one thread took 14 to 16 CPU seconds there, against 1.3 for streaming them. That is about
5.5 s per GB and replica: half of it in assembly and encoding, and a fifth in the disks' threads. Gateways used 3.4 to 4.0 s if most frames
had to be divided, and 1.3 s otherwise. One run each, at a load of 80 to 100.

For the brief's query, that predicts 1.5 s of CPU time on each of 400 nodes, most of it during the scan. `./run bench saved-result` measures
it. Locally, a result of 10 MB took 1.07 and 1.45 s against scans of 0.70 and 0.96 s: submitting, opening, committing and polling add about 0.4 s.

## Not built

- The workers could send frames straight to the replicas, which would save one of three transfers. The coordinator would then need their acknowledgements.
- A job with one result segment does nothing while any of its input is unreadable. Its checkpoints wait on disk.
- A node keeps about 100 bytes per logged frame outside its pools, until the frame's shard is written.
