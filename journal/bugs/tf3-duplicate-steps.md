# TF3, TF4: two files for one day or period became two steps

- **Found by:** independent tester (model), part `sources`.
- **Symptom:** A day counted twice if its files had different times.
- **Cause:** The tolerance came from the spacing within a file, which a file of one step lacks. Bounds were compared
  only if both steps and the dataset had them.
- **Fix:** `formats/series/duplicate_steps.h` checks the whole series. It refuses steps of different sources if one
  lies in the period of the other, if they are within the tolerance of their neighbours' spacing, or if they share a
  day of a daily series or a month of a monthly one.
- **Cost:** One extra file in a regular series is refused even if it is intended. Two files without bounds or
  neighbours cannot be judged.
- **Test:** `tests/test_ingest_series.py -k "one_step or time_of_day or period"`
