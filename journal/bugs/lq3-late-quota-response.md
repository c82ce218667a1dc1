# LQ3: one late quota response let a user exceed the limit of running queries

**Found by.** Independent tester (model), part `overload`.

**Symptom.** Without a fault, a user with a limit of 2 ran 5 queries. Pausing a gateway for 0.8 s repeats it.

**Cause.** A gateway asks for the quota of a queued query every 100 to 200 ms. After a single response that took over 300 ms,
it counted only its own queries and started the queued ones.

**Fix.** After a timeout, a gateway still accepts or refuses by its own counts, since it must decide within 1 s. It starts new
queries only after 2 s of consecutive timeouts, or when the connection fails.

**Cost and limits.** When the gateway with a user's counts is paused or cut off, that user's new large queries start about 2 s
later. Resumed queries do not wait, so they can still exceed the limit after one timeout, and so can the number of queued queries.

**Test.** `tests/test_admission.py::test_late_quota_response_keeps_user_limit`
