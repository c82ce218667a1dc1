# I14: a field named `time` made a dataset unqueryable

**Found by.** Independent tester (model), part `sources`.

**Symptom.** It loaded, and the default query then failed.

**Cause.** Ingest did not compare variable names with those of the coordinates.

**Fix.** It refuses them, and names `--rename`.

**Cost and limits.** None.

**Test.** `test_ingest_converted_sources.py::test_field_with_the_name_of_a_coordinate`
