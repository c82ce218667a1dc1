# R15: duplicates, bare mount points, a failure during a drain, and unknown files

**Found by.** An independent tester (model), part `replicas`.

**How it showed.** Duplicates on a second disk were never scrubbed. A restarted node filled a bare mount point. With
three nodes, a failure during a drain stopped ingests. Collection deleted `shards/README`.

**Cause.** Scrubs read only the file that queries use. The mount was known only in memory. A draining node never counted
as usable. The removal of an empty dataset directory also removed a file.

**Fix.** Scrubs verify every duplicate. A node that sees its file system unmounted leaves the file `not-mounted` in the
mount point. A drain is suspended while a failure leaves only one other node. Collection uses `rmdir`. For a disk that is
unmounted while its node is stopped, etcd records the label of each data directory and the number of file systems on its
path. A storage node that finds a new label and fewer file systems leaves the same file, before it copies anything.

**Cost.** A node that is reinstalled with an empty directory on the enclosing file system refuses it until the operator
deletes `not-mounted`. Until the node has reached etcd, it writes its labels and catalog to a bare mount point.

**Test.** `test_a_scrub_verifies_duplicates_that_reads_do_not_use`, `test_a_restarted_node_fills_no_bare_mount_point`,
`test_a_node_fills_no_disk_that_was_unmounted_while_it_was_stopped`,
`test_a_node_fails_while_one_of_three_is_draining` and `test_files_of_other_programs_are_kept`.
