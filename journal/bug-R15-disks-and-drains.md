# R15: duplicates, bare mount points, a failure during a drain, and unknown files

**Found by.** An independent tester (model), part `replicas`.

**How it showed.** Duplicates on a second disk were never scrubbed. A restarted node filled a bare mount point. With
three nodes, a failure during a drain stopped ingests. Collection deleted `shards/README`.

**Cause.** Scrubs read only the file that queries use. The mount was known only in memory. A draining node never counted
as usable. The removal of an empty dataset directory also removed a file.

**Fix.** Scrubs verify every duplicate. A node that sees its file system unmounted leaves the file `not-mounted` in the
mount point. A drain is suspended while a failure leaves only one other node. Collection uses `rmdir`. A disk that was
only ever unmounted while its node was stopped is still covered by the systemd unit alone.

**Cost.** None.

**Test.** `test_a_scrub_verifies_duplicates_that_reads_do_not_use`, `test_a_restarted_node_fills_no_bare_mount_point`,
`test_a_node_fails_while_one_of_three_is_draining` and `test_files_of_other_programs_are_kept`.
