# I15: open source files exceeded `--memory`

**Found by.** Independent tester (model), part `sources`.

**Symptom.** With `--memory 256MiB`, 64 daily NetCDF-4 files took about 290 MiB per variable with small chunks, 586 MiB
with row chunks and 20 variables, and 291 MiB with 100 variables.

**Cause.** Three things grew with the open files: HDF5's cache of chunk indexes, a mapping of chunks to segments for
each variable and axis, and an open HDF5 dataset for each variable.

**Fix.** The metadata cache of a file has 32 KiB, equal mappings are shared, and at most 256 datasets are open.

**Cost and limits.** HDF5 reads some metadata again, normally from the page cache.

**Test.** `test_ingest_memory.py::test_open_files_stay_within_memory`, with one case for each cause
