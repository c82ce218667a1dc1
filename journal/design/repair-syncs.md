# The syncs of a repair

In the check of `final-check.md`, a returning node needed up to 65 s for under 100 MB of data, with
about 90 retained versions. Each version of a daily append has its own tail shards, directories and blob.

The guess from reading was one sync per version. Counting showed 22: the batch of shards was committed
per version, so it never reached the size at which `syncfs` replaces one `fsync` per file; each directory
was synced; and each `zarr.json` and blob took two more.

Now all versions share the batches of shards, and blobs and `zarr.json` have one batch each. From 32 paths
on, files or directories, a batch calls `syncfs` once per file system.

One of two storage nodes restarts with an empty disk. The dataset has 2 variables and 8 tiles. The time is
that of `nearcut cluster up`, on 8 cores at a load average of 50 to 70, with both builds alternating.

| Versions | Syncs before | Syncs after | Seconds before | Seconds after |
|---|---|---|---|---|
| 10 | 214 | 65 | 1.1 | 1.0 |
| 30 | 664 | 47 | 2.7 | 0.8 |
| 90 | 2,014 | 19 | 7.4, 8.3, 8.7 | 1.4, 1.2, 1.3 |

The three changes were not measured separately, and the run that took 65 s was not repeated.

Not syncing `zarr.json`, which nearcut never reads, was rejected: after a power loss, an empty file would
stay, because only absent ones are written. Always calling `syncfs` was rejected because it waits for all
writes to the file system, which would slow every small append beside a large ingest.

## Small shards on saturated disks

A later check restarted a node with an empty disk while four scans saturated the other disks, which were
limited to 6 MB/s. Its 1,400 shards (50 MB) took 86 s, or 60 ms each. Syncs were suspected, but were
already batched. Three other costs were paid per shard:

- The source made four reads (prefix, header, index, bytes), and each waited behind the reads of the queries.
  It now sends files without parsing them, since the receiver verifies every byte anyway, and submits the
  reads of one response together. Size-only requests still parse, because garbage collection trusts them.
- A request covered one group of one extent, which is often one shard. The copier now queues 512 shards of any
  groups and extents, and requests 64 at a time.
- A shard that a query found missing had its own request, syncs and warning. These repairs now run in
  batches of 64, with one warning per 10 s.

The reproduction has 4 storage nodes at 6 MB/s, four scans and 40 small datasets. Both builds ran at the same
time on 8 cores at a load average of 10. The changes were not measured separately.

| Build | Shards | MB | Seconds until all files are back |
|---|---|---|---|
| Before | 1,424 | 19.1 | 51.3, 50.7, 50.4 |
| After | 1,456 | 18.4 | 5.3, 5.3, 5.1 |

The disks were saturated through their rate limit. The gain on a real disk, which depends on `posix_fadvise`,
was not measured. A repair of small shards now takes the same share of a disk as one of large shards.
