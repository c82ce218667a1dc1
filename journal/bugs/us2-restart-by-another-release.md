# US2: `cluster restart --dir` by a new release stopped a gateway of an old cluster

**Found by.** Independent tester (model), part `upgrade`, as a lead. A build of 2c3af03 reproduced it.

**Symptom.** The command failed after 120 s, and the first gateway did not serve any more.

**Cause.** It restarts nodes with its own binary, which waits until no node of another protocol version is live.

**Fix.** A node's status has `protocol_version`. The command compares it with its own before it stops anything.

**Cost and limits.** With `--command`, the binary on the hosts is unknown, so the restart still stops at the first node.

**Test.** `test_earlier_release.py -k rolling_restart`, and `test_upgrade.py -k two_releases` with a released binary
