# TD6, K11: a running node used a disk whatever its catalog label

**Found by.** An independent tester (model) of the deployment. Only a one-line description of the find remains. K11 is
from the cluster simulation, seed 54588.

**How it showed.** A disk of another cluster with the same node id was accepted. An emptied disk got shards before its
label, and after a power loss the node refused the restored catalog.

**Cause.** Catalog labels were compared only at the start, and written by a background thread.

**Fix.** Attaching a directory compares its catalog label with the node's, or writes one, before the disk is used. The
start writes absent labels before any service runs. A directory whose labels were deleted counts as a new disk, because
nothing else identifies its owner. That loses no data: shards name their dataset, and unknown files are kept.

**Cost.** One sync per attached disk.

**Test.** `test_a_running_node_refuses_the_disk_of_another_cluster` and
`test_an_emptied_disk_has_the_catalog_label_before_its_first_shard` in `test_data_directories.py`.

**Second cause.** The test failed in about half of its runs under load: a copy that was running when the directory was
emptied created `staging/` again, and stored shards before the labels. Creating a staged file now confirms the disk's
identity, at the cost of one more open per file.
