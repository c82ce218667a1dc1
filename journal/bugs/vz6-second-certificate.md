# VZ6: a truncated second certificate in `ca.pem` stops a local cluster (open)

**Found by.** Independent tester (model), part `last fixes`.

**Symptom.** `cluster up` stops the nodes, and then cannot load the file.

**Cause.** The check of VU1 parses only the first PEM block (`parse_authority`).

**Fix.** None was tried. The check could parse all blocks.

**Test.** Expected to fail: `test_truncated_second_certificate_stops_no_node`.
