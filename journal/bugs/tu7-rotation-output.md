# TU7: `user rotate -o DIRECTORY` lost the new token

**Found by.** Independent tester (model), part `upgrade`.

**Symptom.** The user was locked out, and the error did not say so.

**Cause.** Only the parent directory was checked before the request.

**Fix.** A directory is refused first. Any later write error states that the token is lost.

**Cost and limits.** None.

**Test.** `test_dataset_rights.py -k rotation`
