# US3: a dataset of 745,000 steps could not be shown or corrected

**Found by.** Independent tester (model), part `memory and value fixes`, as a lead.

**Symptom.** With hourly steps and bounds since 1940, a default gateway refused `dataset show`, `remove-steps` and an
`--update` of early steps: 54 MB "can never fit in the pool 'request'".

**Cause.** Each reserved three copies of the time axis. `dataset show` makes none, and the others make two.

**Fix.** The reservations count those copies.

**Cost and limits.** Partly fixed. OPeNDAP and the xarray backend still need a larger gateway for this dataset;
[the manual](../../docs/operations/admission.md#requests-and-responses) has the limits. Streaming their coordinates was not tried.

**Test.** `test_long_time_axis.py`, with an expected failure for the remainder
