# I10: a zeroed record became the first step

- **Found by:** independent tester (model), part `sources`.
- **Symptom:** Times [18262, 18263, 0] gave a step of zeros in 1970.
- **Cause:** Times were sorted without a check.
- **Fix:** A time coordinate that increases except for a 0 is refused.
- **Cost:** A file with two records cannot be told from a descending one.
- **Test:** `tests/test_ingest_coordinates.py -k "zeroed"`
