# I17: a file with 3,000 record variables was reported as corrupt

**Found by.** Independent tester (model), part `sources`.

**Symptom.** Reading its metadata exceeded the CPU limit.

**Cause.** `nc_inq_dim` visits every variable for an unlimited dimension, and was called for each variable.

**Fix.** It is called once per dimension.

**Cost and limits.** None.

**Test.** `test_ingest_converted_sources.py::test_many_record_variables`
