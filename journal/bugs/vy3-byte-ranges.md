# VY3: signed bytes with the unpacked range 0 to 250 were read as unsigned

**Found by.** Independent tester (model), part `final commits`.

**Cause.** The fix of VZ3 accepted a maximum within 16 of the type's.

**Fix.** It accepts only that maximum, or one less.

**Test.** `test_ingest_tool_outputs.py -k bytes_signed`
