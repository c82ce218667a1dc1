# H4: a resumed query lost its work in the queue

**Found by.** Independent tester (model), part `histories`.

**Symptom.** After its gateway died, a query waited for a slot at another one. Its completed fraction went from 0.5 to 0.

**Cause.** A queued query has no sessions, so its checkpoints expired after 30 s.

**Fix.** While a request with a cursor is planned, queued or temporarily refused, its gateway tells all nodes every
7.5 s to keep the job's work. Cancelling it frees that work.

**Cost and limits.** Node protocol 4. A full checkpoint pool still drops the smallest subtrees. A slot that a new query
took before the resumed one arrived is not taken back.

**Test.** `test_resumed_query_keeps_work_while_queued` in `tests/test_lost_work.py`
