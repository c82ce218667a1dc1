# TU5: a restore dropped writes of release 0.1.0

**Found by.** Independent tester (model), part `upgrade`.

**Symptom.** If etcd was lost during the upgrade, a restore without `--discard-newer-writes` lost a dataset and a
revocation.

**Cause.** Copies were ordered by their publications, which that release lacks.

**Fix.** Two copies without a publication are ordered by revision.

**Cost and limits.** None.

**Test.** `faults/test_backup_selection.py -k first_publication`
