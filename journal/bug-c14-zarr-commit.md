# C14: a kill during the commit of a Zarr output

**Found by.** Independent tester (model), part `clients`.

**Symptom.** The earlier store was absent after a kill between two renames. After a later kill, `resume` of a compressed
store always failed.

**Cause.** A directory cannot be renamed over another, and the earlier store stayed under the name that the repeated
commit needed.

**Fix.** The commit removes the leftovers of an earlier one, and exchanges the two stores with `RENAME_EXCHANGE`. The
new store first gets a name that `resume` never opens, because that name holds the earlier store afterwards.

**Cost and limits.** NFS and Lustre lack the exchange, and Python's `os` has none, so there the two renames remain, and
the earlier store is in the temporary directory after such a kill.

**Test.** `test_outdated_outputs.py::test_store_survives_a_kill_at_each_rename`,
`::test_commit_removes_the_store_of_an_interrupted_commit`
