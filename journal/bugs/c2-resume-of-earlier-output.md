# C2: `nearcut resume` succeeded on an earlier query's output

**Found by.** Independent tester (model), part `clients`.

**Symptom.** After a query failed on a full disk or without gateways, `resume` called the earlier output complete.

**Cause.** The absence of a stored request was taken for success. A query has none if its flags, files or configuration
are invalid, if the partial directory or the request cannot be written, or if a final error discards it. An earlier
query's request also stays until the new one is accepted.

**Fix.** `query` first creates the empty file `OUTPUT.nearcut-outdated` if there is an earlier output or partial output.
It removes the file once its request is stored, and creates it again before it discards that. `resume` fails while it
exists.

**Cost and limits.** A failed query can leave that file. There is none after a usage error of the argument parser, or if
the file system refuses even an empty file.

**Test.** `test_outdated_outputs.py`
