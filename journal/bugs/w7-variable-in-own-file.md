# W7: an append refused a new variable in its own file

- **Found by:** independent tester (model), part `writes`.
- **Symptom:** "unknown variables" stopped a daily feed.
- **Cause:** The first scan selected only the dataset's variables, and failed on a file that had none.
- **Fix:** That scan collects the file's variables. Its error stands only if they are not loaded.
- **Test:** `tests/test_ingest_series.py -k "separate_file or renamed"`
