# TU6: another user took the name of a restorable dataset

**Found by.** Independent tester (model), part `upgrade`.

**Symptom.** The owner could not restore a tagged version once the last one had expired.

**Cause.** Only the last version reserved the name.

**Fix.** The newest readable version does.

**Cost and limits.** None.

**Test.** `test_dataset_rights.py -k reserved`
