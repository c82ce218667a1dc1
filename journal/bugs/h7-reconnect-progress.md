# H7: clients abandoned an advancing reduction

**Found by.** Independent tester (model), part `histories`.

**Symptom.** Both clients gave up at the second 3 s partition of a reduction, at 73%.

**Cause.** A try that ended with `unavailable` counted as 30 s without progress unless it had delivered a buffer. Queued
queries had the same problem. Both clients implement the policy.

**Fix.** A new maximum of `completed_fraction` is progress. A try that is queued or advancing after 10 s restarts the 60
s but not the 30 minutes, so a query that always loses its work still ends.

**Cost and limits.** Such a query fails after 60 tries instead of 2.

**Test.** Two vectors of `tests/fixtures/reconnect_vectors.json`, which both clients run
