# TK2: an averaged flag variable lost the cells that equal a flag

**Found by.** Independent tester (model), part `clients`.

**Symptom.** With one cell of 4.5 in `quality_level`, `quality_level >= 4` kept 1 cell of 16.

**Cause.** Any fractional value made the `flag_values` sentinels.

**First fix.** A value between flags that are numbered closely from 0 or 1 is no such evidence.

**Fix.** Replaced by the [source profile](../design/source-profile.md): categories numbered from 0 or 1 stay valid, also after an overshoot. Other flags among further values are a question.

**Test.** `test_ingest_processed_sources.py -k "averaged_flag or sparse_flags"`
