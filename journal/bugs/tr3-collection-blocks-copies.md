# TR3: collecting before copying had no time limit

**Found by.** Independent tester (model), part `storage fixes`, from reading the fix of
[TR3](tr3-returning-node-fills-disk.md). It then repeated on real processes.

**Symptom.** A node that was over three quarters full made no progress in a drain while it deleted the shards of an
earlier move. Repairs use the same check.

**Cause.** It repeated collections for as long as they deleted moved shards.

**Fix.** After four collection intervals, the check gets its time slice.

**Cost and limits.** Until the backlog is deleted, such a node copies for about a fifth of the time.

**Test.** `test_disk_space.py -k block_copies`
