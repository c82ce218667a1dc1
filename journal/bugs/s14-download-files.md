# S14: slow downloads failed those of other users

**Found by.** Independent tester (model), part `stress`.

**Symptom.** With 16 slow CSV downloads of one user, others got 429 without `Retry-After`.

**Cause.** The 4 GiB for download files had no queue and no share per user, and a CSV kept 64 times its values reserved.
OPeNDAP's files had no queue or share either.

**Fix.** Both use `ResponseFileBudget`, in which a user has half of the space. A request waits before it is planned,
with no slot, plan or memory. A download first reserves its format's limit, and shrinks that to the plan's bound and
then to the file's size.

**Cost and limits.** A waiting request holds its connection and is not yet listed as a job. Two users' slow clients can
make others wait.

**Test.** `test_response_files.py`
