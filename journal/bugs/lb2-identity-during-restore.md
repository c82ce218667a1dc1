# LB2: an empty node adopted a partial restore

**Found by.** Independent tester (model), part `backup`, from reading.

**Symptom.** A storage node with empty disks gave the catalog of an interrupted restore a new identity.

**Cause.** A restore deletes the identity and the report of its loss first, and writes the identity last.

**Fix.** Creating an identity requires that no restore has begun in that etcd. The node waits.

**Cost and limits.** None.

**Test.** `faults/test_etcd_founding.py -k during_a_restore`
