# Maintenance suspended the repair of a substitute's lost files

**Found by.** An independent tester (model).

**How it showed.** A substitute for a node in maintenance returned with an empty disk before its exclusion. It did not restore the files that were
written during the maintenance. Those kept one copy for up to 7 days, and the stopped node had none, so one more lost disk would have lost them.

**Cause.** A substitute skipped the whole group, on the assumption that the commits had given it all new files.

**Fix.** A node does not skip the groups in which it is a substitute when it starts or its disks change.

**Cost.** It cannot tell new files from earlier ones, so it copies both, also after a restart with intact disks.

**Test.** `tests/storage/test_maintenance.py`: `test_substitute_with_an_empty_disk_restores_the_files_written_during_maintenance`.
