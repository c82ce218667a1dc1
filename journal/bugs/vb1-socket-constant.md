# VB1: every request failed with conda-forge's Python

**Found by.** Independent tester (model), part `restore and status fixes`.

**Symptom.** `AttributeError` for `socket.TCP_NOTSENT_LOWAT`.

**Cause.** The second fix of [C12](c12-slow-upload.md) used a constant that those builds lack.

**Fix.** The client uses the number from Linux's `tcp.h`.

**Cost and limits.** None.

**Test.** `test_slow_upload.py -k constant`
