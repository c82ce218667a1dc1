# Open bugs

Causes are paths under `src/`, as the finders reported them. The fixes are suggestions; none was tried. Their tests are
expected failures ([how to run them](../../docs/internals/simulation.md#open-bugs)). Each finder also ran a control without the
trigger, which passed. [H13](h13-regional-anomaly.md) has its own entry.

## Operations, writes and plots

| Id | Finder | Trigger | Effect | Cause | Suggested fix | Test |
|---|---|---|---|---|---|---|
| [SW5](sw5-omitted-pixels.md) | independent tester (model) | Tracks, or swaths without a `platform`, overlap only away from the first and last lines of the one that is stored first | The shared pixels count twice | `sources/swath/repeated_lines.cc` has only 32 sampled cells to compare | Compare with the stored pixels | `test_repeated_pixels.py -k within_two` |
| [SW5](sw5-omitted-pixels.md) | independent tester (model) | An overlap of at most 1 s whose second granule lacks the first one's edge line; shifted positions without times of pixels, with `repeated` | Pixels count twice | Probably only the stored edge line is searched, and `may_share_inner_pixels` ignores such overlaps | Also search for the source's edge lines | None; the entry has the cases |
| [SW5](sw5-omitted-pixels.md) | independent tester (model) | `--update` with a gap beyond the 128 outer lines, in an overlap that `repeated` allowed | The neighbour's pixels in the gap are absent | The checksums cover 128 lines | Store the number of omitted lines | None; the entry has the case |
| [US3](us3-long-time-axis.md) | independent tester (model), part `memory and value fixes` | OPeNDAP or the xarray backend on 745,000 steps with bounds, on a gateway of 512 MiB | A refusal that asks for more memory | `gateway/dataset_description.cc` and `gateway/opendap/opendap_service.cc` copy the whole time axis into the pool `request` | Stream the coordinates | `tests/query/test_long_time_axis.py -k coordinates` |
| [VB7](vb7-first-write-blocked-disk.md) | independent tester (model), part `restore and status fixes` | The gateway's syncs block during a new cluster's first write | A delay of 20 s | `service/node_catalog_lease.cc` saves the first catalog with witnesses | A shorter timeout for that save | `test_catalog_writes.py -k first_write` |
| [VB8](vb8-parts-after-backup-restore.md) | independent tester (model), part `restore and status fixes` | A restore of a backup that lacks a finished `--part` | The last part exits with 0, without a version | `catalog/replication/backup.cc` keeps the outdated part states | Mark them as lost | `test_catalog_writes.py -k last_part` |
| [VB9](vb9-undo-hint-full-catalog.md) | independent tester (model), part `restore and status fixes` | `dataset delete` beyond the catalog's margin | The printed undo is refused | `cli/discard_confirmation.cc` does not know the catalog's size | Report in the version listing whether a restore fits | `test_catalog_writes.py -k deletion` |
| [VN4](vn4-restore-on-full-disks.md) | independent tester (model), part `collection and source fixes` | A restore without a node's copy, after a version expired, while all nodes' disks are full | The cluster stays `degraded`; no data is lost | `catalog/replication/catalog_cache.cc` continues without saving the previous catalog, which the reconciliation needs | Pass the previous copy in memory | `test_restore_on_full_disks.py` |

## Queries

| Id | Finder | Trigger | Effect | Cause | Suggested fix | Test |
|---|---|---|---|---|---|---|
| [LQ4](lq4-filter-restarts.md) | independent tester (model), part `overload` | A registered reducer over many small segments, on small nodes or in several queries | About 10 times the CPU time; no failure | From reading: `filters/sandbox/process_pool.cc` keeps too few idle processes | Keep idle processes in unused work memory | `test_filter_restarts.py` |

## Partly fixed

The file `bug-ID-*.md` of each states what remains.
C8, C14, O1, O2, VB4, O6, U16, S2, U1, U6, VW2, TH2, TP9, H8 and H13 have an expected failure
beside their other tests.
So have VZ6 and VZ7. So have the remainders of LQ3, TM8, TM9 and VB3. Those of TO2, TM1, VC3 and VC4 have none. TO2 and VC4 need a race, and an attempt
at TM1 with a disk that failed from the start did not reproduce it. The original case of TO3 was not confirmed as fixed.
[K23](k23-storage-link-shares.md) has an expected failure: many small queries get several shares of a very slow storage link.

## Leads

These come from reading or from a single run, and have no test.

- A combiner holds an arriving partial twice while it unpacks it, one at a time, and reserves one copy (K22). Eight concurrent
  reductions with 224 checkpoints and 13 restored partials took paused and resumed nodes of 128 MiB to only 44 MiB.
- Some passes over a large catalog take memory outside the pools, and were not measured beside full pools: the expiry timers of
  discarded versions, the reconciliation after a restore, and a node's copy of all keys after a long absence (U14).
- Part `overload`: on 240 nodes of one machine, etcd was unavailable for 230 s, perhaps from the load.
- Part `core history`: a job can wait at a full combiner while another node's pool is empty. Purged names keep their catalog
  entries, and a refused filter registration keeps its blob. The records of retained jobs are in no memory pool.
- Part `operator tools`: after the loss of a rack, `remove` is refused and `drain` exits with 1 although it is applied. A disk
  that is full during the upgrade keeps its old label. A client of 0.1.0 deleted a dataset of 0.1.0 without a write token. A restore
  from a snapshot drops the mount and removal records.
- Part `clients`: a `derive` of a spatial sum of kelvins was converted to `degC km2` without the offset.
- Part `user and catalog fixes`: a gateway of an earlier release answers `/ready` with 200. After an interrupted `user delete`,
  `user add` removes a restriction that was made in between.
- Part `collection and source fixes`: a peer that drops large packets can use up each pass's time for blob confirmations.
- Part `last fixes`: `--update` with float32 seconds can insert a step instead of replacing it.
- In `faults/test_garbage_collection.py`, the drained node can have no blob, so its checks of blobs may verify nothing.
- The case `row_chunks` of I15 ends once all files are open, because its ingest takes minutes under load.
- Part `late fixes`: `(t + 40) * 1.8 - 40` needs `difference`.
- Part `write fixes`: a restart beside an open ingest of 162,000 segments took 23 s to become `healthy`.
