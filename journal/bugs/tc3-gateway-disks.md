# TC3: a gateway failed with its first disk

**Found by.** Independent testers (models) of the core and of the deployment. Only a one-line description of the find
remains.

**How it showed.** Downloads failed although the second disk worked, and the status named no problem.

**Cause.** Spools, downloads and OPeNDAP responses used the first data directory. Only storage nodes reported disks.

**Fix.** Each temporary file goes to the healthy disk with the most space. All nodes report their disks.

**Cost.** None.

**Test.** `test_a_gateway_whose_first_disk_fails_uses_the_second_and_is_reported` in `test_data_directories.py`.
