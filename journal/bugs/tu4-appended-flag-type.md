# TU4: another user's append broke `flag()` on stored steps

**Found by.** Independent tester (model), part `upgrade`.

**Symptom.** After an append of float32 flags, the latest version had no integer variable.

**Cause.** The protection of S6 covered attributes, but not that property.

**Fix.** Only the owner appends packed or floating-point values to an integer variable.

**Cost and limits.** The owner's append still changes the type of the new version; earlier versions keep theirs.
That is the documented widening, and equals a first ingest of the same files. `flag()` is refused on that version, but
no value changes, and a comparison such as `q == 2` works. Refusing the append would stop the feed of a changed product.

**Test.** `test_dataset_rights.py -k integer_variable`
