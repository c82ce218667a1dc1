# C1: Dask served one version for another

**Found by.** Independent tester (model), part `clients`.

**Symptom.** The difference of a dataset before and after an update, both opened with `chunks={}`, was 0 instead of 2.

**Cause.** xarray derives the Dask keys from the arguments of `open_dataset`. Those omit everything that the backend
resolves: the latest version, a tag, the dataset behind a reused name, and the default cluster.

**Fix.** The backend returns a subclass of `Variable` whose `chunk` adds a random suffix to the name. xarray has no hook
for the token.

**Failed attempts.** Changing the argument `name` had no effect: xarray passes it in `from_array_kwargs`.

**Cost and limits.** Two openings of one version share no Dask tasks.

**Test.** `test_python_state.py::test_dask_keys_differ_between_versions`
