# LB1: the former host of a moved etcd member added itself

**Found by.** Independent tester (model), part `backup`, from reading.

**Symptom.** With an empty disk it registered a fourth member, which raised the quorum to three.

**Cause.** The guard looked for itself only by its peer URL.

**Fix.** It waits while a member of its name has another URL.

**Cost and limits.** None. A removed member whose name is unused still joins with an empty disk, as the manual's
procedure needs.

**Test.** `faults/test_etcd_founding.py -k former_host`
