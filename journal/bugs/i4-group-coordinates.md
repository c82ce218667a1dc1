# I4: a group got another group's coordinates

- **Found by:** independent tester (model), part `sources`.
- **Symptom:** Southern ice lay at 70 N, and July was dated January.
- **Cause:** Merging groups lost the scope of names, and ignored calendars.
- **Fix:** Arrays keep their groups. `resolve_reference` resolves `coordinates`, `bounds`, `climatology` and
  `grid_mapping` by scope. Variables with different coordinates need `--variables`.
- **Cost:** Affected sources must be ingested again.
- **Test:** `tests/test_ingest_coordinates.py -k "group_uses"`
