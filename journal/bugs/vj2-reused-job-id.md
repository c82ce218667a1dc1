# VJ2: the id of a resumed and completed job was refused for 30 s

**Found by.** Independent tester (model), part `query fixes`.

**Symptom.** A new request with that id failed with "was resumed through another connection".

**Cause.** Since the fix for H3, nodes keep a complete job. It still counted as resumed, so they took a coordinator
without a cursor for a superseded one.

**Fix.** A complete job no longer counts as resumed.

**Cost and limits.** None known.

**Test.** `test_id_of_completed_job_is_reusable` in `tests/test_retained_roots.py`
