# VK5: a climatology with one month per file was shifted

**Found by.** Independent tester (model), part `source fixes`.

**Symptom.** After `cdo splitmon -ymonmean` of monthly input, January had the values of August.

**Cause.** The check of [TK5](tk5-cdo-climatology.md) needed an annual cycle in one file, or bounds that end with a
whole month.

**Fix.** The operator in `history` identifies a climatology.

**Cost and limits.** Without that history, ingest only warns.

**Test.** `test_ingest_processed_sources.py -k "split_climatology"`
