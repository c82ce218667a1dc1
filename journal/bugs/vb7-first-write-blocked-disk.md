# VB7: a new cluster's first write waits for a blocked gateway disk (open)

**Found by.** Independent tester (model), part `restore and status fixes`.

**Symptom.** It takes 20.6 s instead of 0.4 s if the gateway's syncs block, and succeeds.

**Cause.** A regression of `save_first_configuration` in `service/node_catalog_lease.cc`, which saves the first catalog with
witnesses before serving from it.

**Fix.** Not tried. Saving in the background would again let a node serve while its saved catalog names no witness.

**Cost and limits.** A delay only.

**Test.** `known_bugs/test_catalog_writes.py -k first_write`, an expected failure.
