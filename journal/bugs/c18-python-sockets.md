# C18: Python clients leaked their sockets

**Found by.** Independent tester (model), part `clients`.

**Symptom.** Dask worker processes ran out of file descriptors, and closing `open_mfdataset` raised TypeError.

**Cause.** The finalizer held the idle connections, which held their owner through the stall detector's probe. The
xarray backend had no close function.

**Fix.** Probes belong to a separate `ConnectionFactory`. Closing a dataset closes the idle connections of its client.

**Cost and limits.** None.

**Test.** `test_python_state.py`
