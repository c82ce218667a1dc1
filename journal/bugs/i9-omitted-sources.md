# I9, TF5: sources in a directory were left out without a message

- **Found by:** independent tester (model), part `sources`.
- **Symptom:** An ingest committed a part of an archive that had compressed, empty or unreadable files, or a Zarr
  store without `.zgroup`.
- **Cause:** A file counted only if it had a known extension or a readable signature.
- **Fix:** A file also counts, and is then refused by name, if it cannot be read, is a compressed source by its name,
  or has the extension of a NetCDF file beside it. So does an incomplete store.
- **Cost:** A dangling link or an unreadable file of another kind must be removed, or the sources listed.
- **Test:** `tests/test_ingest_series.py -k in_a_directory`
