# R12, W16: a disk whose syncs stalled blocked ingests for 300 s

**Found by.** Independent testers (models), parts `replicas` and `writes`.

**How it showed.** The node stayed `ready` meanwhile.

**Cause.** Write probes did not sync, and their completion counted as progress.

**Fix.** While a sync runs, the probe syncs its own sector. A probe that takes 20 s makes the disk `unwritable`.

**Cost.** One `fdatasync` every 3 s during writes.

**Test.** `test_a_disk_whose_syncs_stall_is_bypassed` in `test_ingest_with_disk_faults.py`.
