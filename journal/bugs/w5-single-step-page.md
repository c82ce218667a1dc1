# W5: `--update` of step 513 inserted a duplicate

- **Found by:** independent tester (model), part `writes`.
- **Symptom:** A final file that was stamped 30 s after the stored step became a second step.
- **Cause:** The loaded suffix of the time axis had one step, so it showed no spacing, and the tolerance was 0.5 s.
- **Fix:** A suffix of fewer than three steps makes the client load the whole axis.
- **Cost:** Two of 512 appends load all metadata. A dataset of one step without bounds still has no spacing.
- **Test:** `tests/test_ingest_series.py -k metadata_page`
