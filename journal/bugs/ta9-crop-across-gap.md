# TA9: `crop` kept the whole circle for a regional dataset

**Found by.** Independent tester (model), part `chains`.

**Symptom.** In a box whose seam cuts the dataset, the result had missing columns around the globe.

**Cause.** Only the outer edges of the selection decided.

**Fix.** Target cells whose centre is in a gap are omitted.

**Cost and limits.** None.

**Test.** `test_spatial_chains.py::test_crop_omits_gap_of_regional_dataset`
