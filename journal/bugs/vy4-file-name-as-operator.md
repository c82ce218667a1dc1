# VY4: the name `runoff.nc` prevented the refusal of a climatology

**Found by.** Independent tester (model), part `final commits`.

**Cause.** Any word that began with `run` or `tim` counted as an operator.

**Fix.** The operators are listed.

**Test.** `test_ingest_tool_outputs.py -k climatologies`
