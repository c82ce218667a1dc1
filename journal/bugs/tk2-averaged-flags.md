# TK2: an averaged flag variable lost the cells that equal a flag

**Found by.** Independent tester (model), part `clients`.

**Symptom.** With one cell of 4.5 in `quality_level`, `quality_level >= 4` kept 1 cell of 16.

**Cause.** Any fractional value made the `flag_values` sentinels.

**Fix.** A value between flags that are numbered closely from 0 or 1 is no such evidence.

**Cost and limits.** Affected datasets must be ingested again. Categories with other numbers, such as 10, 20 and 30,
cannot be distinguished from sentinels once they are averaged, and need `--fill-value`. An interpolation that overshoots
the extreme flags still makes them sentinels ([VK9](vk9-rounded-flags.md)).

**Test.** `test_ingest_processed_sources.py -k "averaged_flag"`
