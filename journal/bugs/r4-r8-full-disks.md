# R4, W11, R8: full disks stopped writes and collection for good

**Found by.** Independent testers (models), parts `replicas` and `writes`.

**How it showed.** A repair or an ingest took the last block. Purges then failed, nothing was collected, the status was
`healthy`, and another disk did not help.

**Cause.** Collection needs the witnesses to save the catalog, which needed free space on the first disk. Blobs and
`zarr.json` also ignored free space.

**Fix.** Shards and blobs leave a reserve. The catalog and blobs go to any disk with space, and `zarr.json` skips a full
one. If an earlier release or another program has left no block, the catalog overwrites its file in place; that fails
only while it has outgrown the file's blocks. The status names full nodes.

**Cost.** 1/16 of each disk, at most 256 MiB, and a `statvfs` per write to a nearly full disk. A crash during an overwrite loses
that node's copy of the catalog.

**Test.** `test_full_disks.py`.
