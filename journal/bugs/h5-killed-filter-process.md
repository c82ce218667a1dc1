# H5 = S9: a killed filter process failed the query

**Found by.** Independent tester (model), part `histories`.

**Symptom.** SIGKILL of one `nearcut-filter-host` gave `filter_failed`.

**Cause.** Every exit counted as the filter's fault, which is not retried.

**Fix.** A filter cannot send signals, so SIGKILL and SIGTERM give `unavailable`, and the task runs again.

**Cost and limits.** None.

**Test.** `test_registered_filters.py::test_query_survives_killed_filter_processes`
