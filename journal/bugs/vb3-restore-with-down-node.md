# VB3: with one storage node down, a restored dataset stayed unreadable

**Found by.** Independent tester (model), part `restore and status fixes`.

**Symptom.** After `catalog restore --discard-newer-writes`, the fix of [O2](o2-backup-before-append.md) had no effect
until the node returned.

**Cause.** A collected blob is `unavailable`, not lost, while one of its holders is down. That error for an expired
version blocked all changes of its dataset.

**Fix.** An expired extended version is not loaded. An expired replaced one is skipped and retried. The check of the
discarded catalog's files assumes that it uses every generation except those of later steps.

**Cost and limits.** While such a retry is pending, a starting node is unready for 30 s. If the discarded catalog has also
corrected earlier steps, the dataset may still wait for the node.

**Test.** `faults/test_restored_versions.py -k holder`
