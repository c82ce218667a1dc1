# E6: sign extension set flags

- **Found by:** independent tester (model), part `engine`.
- **Symptom:** Bit 7 of int8 steps set the flag 256 of later int16 files.
- **Cause:** The wider masks were adopted, and the values widened with their sign.
- **Fix:** The combination is refused, naming `--attribute VARIABLE:_Unsigned=true`.
- **Cost:** Affected sources must be ingested again.
- **Test:** `tests/test_ingest_coordinates.py -k "sign_bit"`
