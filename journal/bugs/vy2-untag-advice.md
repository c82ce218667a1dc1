# VY2: the advice of a refusal let a tagged version expire

**Found by.** Independent tester (model), part `final commits`.

**Cause.** The refusal of VZ7 advised removing the user's tag and setting it again, but the version can expire in between.

**Fix.** The message says so instead. With both tags, the version stays.

**Test.** `faults/test_restored_versions.py -k stays`
