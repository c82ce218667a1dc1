# VU1: an unusable `ca.pem` made `cluster up` stop a running cluster

**Found by.** Independent tester (model), part `user and catalog fixes`. A regression of the restart after changed credentials.

**Symptom.** With an empty `credentials/ca.pem`, all processes stopped before the error. Another certificate than that
of `ca.key` also replaced the nodes' valid copies.

**Cause.** Processes with other credentials were stopped before anything parsed the authority.

**Fix.** Reading the credentials parses both files, and requires that the key matches the certificate.

**Cost and limits.** The certificate's validity period and extensions are not checked.

**Test.** `test_operator_files.py -k invalid_authority`
