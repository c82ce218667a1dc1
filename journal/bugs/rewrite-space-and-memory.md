# Format 3: rewrites filled disks, and small nodes refused corrections

- **Found by.** An independent tester (model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a disk was added, `dataset rewrite` left 42 of a node's 64 old files for ever. | The new file went to the disk of its hash. A commit deletes only the files of earlier probes, because two concurrent commits could otherwise delete both. | A replacement goes to the old file's disk or a later one. | `test_rewrite_leaves_no_old_file_after_a_disk_was_added` |
| A rewrite filled a nearly full disk up to the catalog's reserve, and other writes failed. | A batch staged up to 1,024 shards beside their old files. Also, four generated datasets of 0.1 to 1 degree grew by 12 to 17%, although the manual promised that a few shards' space was enough. | A batch ends at 2 MiB, and a node that is low on space waits. | `test_rewrite_waits_for_space_on_a_nearly_full_disk`; none for the batch |
| After a rewrite of format 1, zarr-python failed with a checksum error. | `zarr.json` still named the standard codecs. | The rewrite first replaces them with `nearcut.shard`, which reads every format. | `test_zarr_python_reads_the_same_values_after_a_rewrite` |
| Nodes of 64 MiB refused appends and corrections of float64 data in default layouts, which 0.2.0 accepted. | The rewriter padded each row of a chunk to 64 cells, which took up to 8 MiB, and had a second reader for the quality. | Dense chunks, and smaller remote replies if the pool is too small. | `tests/ingest/test_small_nodes.py` |

## Tried without a find

- Random histories of appends, corrections, removals and restores on ddc321e and on format 3, with changing types, packings, fill
  values and ranges of the quality: 17 masks gave the values of NumPy and ddc321e, also before, during and after a rewrite.
- Two adjacent sectors that were wrong or gave `EIO`, in shards of up to four stripes, on the only replica. A scrub restored
  both replicas' parity, checksums, padding and format version.
- A rewrite beside queries, a purge, corrupt old shards, an emptied disk and killed nodes.
