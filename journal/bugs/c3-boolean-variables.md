# C3: means of booleans read as True

**Found by.** Independent tester (model), part `clients`.

**Symptom.** In xarray, a mean of 0.25 and missing cells were True.

**Cause.** Outputs copied xarray's encoding attribute `dtype = "bool"`.

**Fix.** `make_output_attributes` drops it, which covers every format and stored datasets.

**Cost and limits.** A plain subset of such a variable reads as 0 and 1.

**Test.** `test_output_attributes.py`
