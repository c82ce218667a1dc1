# VB8: after a restore from a backup, all parts succeed without a commit (open)

**Found by.** Independent tester (model), part `restore and status fixes`.

**Symptom.** `--part 1/3`, a backup, `--part 2/3`, a restore and `--part 3/3` all exit with 0, and no version exists.

**Cause.** The backup has outdated part states. [TM5's fix](tm5-parts-after-restore.md) marks them as lost only for a
node's snapshot.

**Fix.** Not tried. The same mark for a backup would fail one part of an operator who repeats all parts, as the manual
says, and would miss an ingest that began after the backup.

**Cost and limits.** Repeating all parts commits the version.

**Test.** `known_bugs/test_catalog_writes.py -k last_part`, an expected failure.
