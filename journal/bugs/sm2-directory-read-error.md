# SM2: one failed directory listing failed an append

**Found by.** The cluster simulation, seed 32, once it checked writes during single faults ([K27](k27-simulation-exemptions.md)).

**Symptom.** `ingest --append` exited with "cannot list ...: Input/output error" although only one disk had errors.

**Cause.** A commit wrote around a node whose job ended with `unavailable`, but failed for `io_error`.

**Fix.** It writes around the node for both codes (`ingest/job_poller.cc`).

**Cost and limits.** That node is excluded until it is readmitted, and its groups move meanwhile.

**Test.** `tests/test_ingest_with_disk_faults.py -k unreadable_directory`
