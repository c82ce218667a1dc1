# TM1: a scrub that skipped shards counted as complete

**Found by.** Independent tester (model), part `operator tools`.

**Symptom.** A corrupt replica stayed until its next read, or for 14 days, in a healthy cluster. The node had started
before its peers, was excluded when its scrub began, or had read errors for 4 s.

**Cause.** The pass advanced over groups whose metadata were unreachable, that the node was about to get back, or whose
disk had failed.

**Fix.** A pass is repeated if it met `unavailable`, and after the return of a disk that it missed. It pauses while the
node is excluded. Stopping at the failed group was rejected: one unreadable dataset would end the scrubs of all others.

**Cost and limits.** A node scrubs continuously, at `scrub_bytes_per_second`, while a dataset's metadata are unreachable.
The repetition starts within a minute. A restart forgets that a pass missed one of several disks.

**Test.** `test_scrub_completion.py`
