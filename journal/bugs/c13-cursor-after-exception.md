# C13: a cursor skipped a buffer

**Found by.** Independent tester (model), part `clients`.

**Symptom.** After an exception in `progress`, a stream from `read_cursor()` lacked one buffer.

**Cause.** The cursor advanced on reception, before the callback and the return to the caller.

**Fix.** Any exception in that call restores the earlier cursor.

**Cost and limits.** None.

**Test.** `test_python_state.py::test_cursor_omits_a_buffer_that_a_failed_callback_withheld`
