# VC3: the second restore of one backup undid moves

**Found by.** Independent tester (model), part `catalog fixes`. The fix of [TU8](tu8-restored-placement.md) missed it.

**Symptom.** After a restore, two drains and another restore of that backup, 68 of 480 segments were unreadable until
they were repaired.

**Cause.** `lacks_client_writes` ignored all moves of a later epoch, so that a restore could be repeated with a more
complete file.

**Fix.** It ignores them only if the file has writes that the earlier restore lacked.

**Cost and limits.** After moves, a repeated restore needs a node's `catalog.snapshot` too. A more complete file still
replaces the moves that followed an incomplete restore, because no file has both; repair then copies the shards back.

**Test.** `faults/test_backup_selection.py -k no_move`
