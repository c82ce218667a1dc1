# TU8: a restore undid moves

**Found by.** Independent tester (model), part `upgrade`.

**Symptom.** After outages or added nodes, a restore made up to a third of the segments unreadable until repair had
copied them back.

**Cause.** A node's copy of the catalog counted only if it had further writes of clients.

**Fix.** A published change of the placement counts like such a write; garbage collection publishes before it deletes.
The copy of the `--config` node is preferred if it continues the file and has another placement.

**Cost and limits.** After moves, a restore needs a node's `catalog.snapshot` or `--discard-newer-writes`, unless no
node has a copy.

**Test.** `faults/test_backup_selection.py -k no_move`
