# W3: K joined degC if the first file had no units

- **Found by:** independent tester (model), part `writes`.
- **Symptom:** Files with contradicting units, standard names, statistics or flags formed one variable.
- **Cause:** Files were compared only with the first file or the stored header.
- **Fix:** `MetadataMerger` accumulates what all files state. An append stores it in `appended_*` attributes,
  so later appends are compared too.
- **Cost:** Outputs show these attributes. What earlier releases appended is unknown.
- **Test:** `tests/test_ingest_coordinates.py -k "first_file_lacks"`
