# C14: a kill during the commit of a Zarr output

**Found by.** Independent tester (model), part `clients`.

**Symptom.** The earlier store was absent after a kill between two renames. After a later kill, `resume` of a compressed
store always failed.

**Cause.** A directory cannot be renamed over another, and the earlier store stayed under the name that the repeated
commit needed.

**Fix.** The commit removes the leftovers of an earlier one, and exchanges the two stores with `RENAME_EXCHANGE`. The
new store first gets a name that `resume` never opens, because that name holds the earlier store afterwards. The
Python client exchanges the stores too.

**Cost and limits.** NFS, Lustre and systems other than Linux lack the exchange, and `rename` replaces no directory that
has entries. There the two renames remain, and the earlier store is in the temporary directory after such a kill. The
next `query` or `resume` for that output moves it back; the Python client does not.

**Test.** `test_outdated_outputs.py::test_store_survives_a_kill_at_each_rename`,
`::test_commit_removes_the_store_of_an_interrupted_commit`, `::test_python_store_survives_a_kill_at_each_rename`. Expected
to fail: `::test_store_survives_a_kill_without_rename_exchange`.
