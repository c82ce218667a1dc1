# TP5: NetCDF outputs clamped the flag mask 32768

**Found by.** Independent tester (model), part `python`.

**Symptom.** The mask of an int16's highest bit became 32767.

**Cause.** HDF5 saturates when it converts the attribute to the variable's type.

**Fix.** The result's description states such a mask as a negative number.

**Cost and limits.** None.

**Test.** `test_output_attributes.py::test_mask_of_the_sign_bit`
