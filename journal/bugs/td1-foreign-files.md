# TD1: a node deleted other programs' files in a new data directory

**Found by.** An independent tester (model) of the deployment. Only a one-line description of the find remains.

**How it showed.** The directories `staging` and `downloads` were emptied.

**Cause.** The node took their names as proof of ownership. So did collection in `shards` and `blobs`.

**Fix.** Temporary files are named `staging/nearcut-*`, and only those are deleted. Only names that start with a blob id
count as blobs.

**Cost.** Temporary files that a crash of an earlier release left stay until an operator deletes them.

**Test.** `test_files_of_other_programs_are_kept` in `test_data_directories.py`.
