# VN5: `ncpdq -Oa` and `--reorder` counted as packing

**Found by.** Independent tester (model), part `collection and source fixes`.

**Symptom.** A correct file was refused.

**Cause.** The list of options that only reorder dimensions lacked them.

**Fix.** They are listed.

**Cost and limits.** Other combined short options still cause that refusal, which names its remedy.

**Test.** `test_ingest_tool_outputs.py -k reordered`
