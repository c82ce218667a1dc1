# S8 = C11: PNG downloads exceeded the memory budget

**Found by.** Independent tester (model), part `stress`.

**Symptom.** A PNG of 16 variables reserved 8 MiB and used about 100 MiB.

**Cause.** The whole image and the encoder's copies of it were in memory.

**Fix.** libpng encodes the rows of one panel at a time into the file, so 8 MiB is a true bound. Reserving the old
demand would have exceeded the request pool.

**Cost and limits.** A new dependency. The bytes of PNG files change, but not their pixels.

**Test.** `test_outputs.py::test_png_memory_does_not_grow_with_the_panel_count`
