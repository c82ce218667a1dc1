# W4: the predecessors of a tagged version expired

- **Found by:** independent tester (model), part `writes`.
- **Symptom:** Versions 1 and 2 expired although version 3, which extends them, was tagged.
- **Cause:** A tag on a version without its own record stored a record without the history of its appends.
- **Fix:** `make_prefix_record` keeps the history. For a tag of an earlier release, the record that has the history is
  retained.
- **Test:** `tests/test_retention.py -k late_tag`
