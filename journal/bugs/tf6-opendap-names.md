# TF6, TF7, TF9: names that readers misread

**Found by.** Independent tester (model), part `connectors`.

**Symptom.** Over OPeNDAP, the fill value of `count_global` was data, and an attribute with a non-ASCII initial made the
dataset unreadable. The attribute `scale factor` scaled an output.

**Cause.** libnetcdf takes containers that end in `global` for global ones, and rejects names that start with an escape.
Outputs replace spaces in names with underscores.

**Fix.** Missing integers are served as NaN (C8). Such attribute names get the prefix `_` or `source_`.

**Cost and limits.** libnetcdf still gives a variable such as `count_global` no attributes.

**Test.** `test_indexed_reads.py`, `test_output_attributes.py::test_renamed_attribute_does_not_scale_the_values`
