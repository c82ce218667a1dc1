# VU4: the manual overstated the limit of the time axis

**Found by.** Independent tester (model), part `user and catalog fixes`.

**Symptom.** The manual named 980,000 steps with bounds for corrections on default nodes. With 920,000, `--update` and a
query of one day failed with "can never fit". 880,000 worked.

**Cause.** The figure from [US3](us3-long-time-axis.md) counted only the gateway's pool `request`. The plan memory of
a storage node, 41.3 MiB, is a lower limit.

**Fix.** [The manual](../../docs/operations/admission.md#requests-and-responses) states that limit, for queries too. No code changed.

**Cost and limits.** An ingest still accepts a longer axis. The refusal also suggests a smaller box, which does not help.

**Test.** None; the figures are the tester's measurements.
