# VS1: ingests were acknowledged with a copy in a bare mount point

**Found by.** Independent tester (model), part `storage fixes`.

**Symptom.** A node with 12 unmounted disks started beside ingests. Ten of them exited with 0, with most shards on one
usable disk.

**Cause.** The fix of R15 refused one directory per second, and commits did not wait for it.

**Fix.** One call marks all bare directories. A commit job ends with that call, and fails while one counts as healthy.

**Cost and limits.** The first commit after a change of the disks reads etcd once per disk. Uploads can still leave
files in a mount point.

**Test.** `tests/test_mount_records.py -k bare_mount_point`
