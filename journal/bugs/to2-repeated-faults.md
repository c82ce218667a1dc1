# TO2: separate faults that hit one task discarded all finished work

**Found by.** Independent tester (model), part `overload`.

**Symptom.** Two storage nodes were restarted in turn for over 30 s. The completed fraction of a histogram fell from 0.31
to 0.

**Cause.** Four failures of one task over 30 s start the readability check. It discarded all partials, even if it then
found all input readable and the client reconnected.

**Fix.** The check first ends the job's sessions, which turns its partials into checkpoints, and leaves those on the
nodes. The next coordinator restores them.

**Cost and limits.** Such faults still cost the check, up to 25 s in which the completed fraction shows no partials, and
a reconnection. A download, which cannot reconnect, fails with `unavailable`.

**Test.** `test_finished_work_survives_repeated_restarts` in `tests/test_lost_work.py`. It restarts nodes until a check
begins, and counts the bytes that the resumed query reads.
