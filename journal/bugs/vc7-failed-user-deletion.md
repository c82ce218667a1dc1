# VC7: a failed `user delete` changed restrictions

**Found by.** Independent tester (model), part `catalog fixes`.

**Symptom.** The command reported an unknown user, but removed the name from a restriction that preceded the user.

**Cause.** The fix of TU3 removed rights after that error, to finish interrupted deletions and those of earlier releases.

**Fix.** The deletion of a name that any record has is a logged write, and succeeds. Any other name is unknown, and
nothing changes. Restrictions change only while a deletion is unfinished ([VC4](vc4-reused-user-name.md)), so a
repeated request leaves a later restriction alone.

**Cost and limits.** A restriction does not show whether it names a future user or one that an earlier release deleted,
so the command removes both, and reports that it removed the name's rights.

**Test.** `test_deleted_user.py -k "unknown_user or next_user"`
