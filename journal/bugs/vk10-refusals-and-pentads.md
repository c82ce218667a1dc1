# VK10: ordinary files were refused, and some pentads had wrong durations

**Found by.** Independent tester (model), part `source fixes`.

**Symptom.** Trailing 36-month means and precipitation with small negative values were refused. Pentads from April to
September gave every month 30 days.

**Cause.** The fix of TK5 took trailing means for a climatology, and that of TK8 took negative values for evidence of a
stale range. `StepLattice` accepted an approximate fit of parts of the year before it tried pentads.

**Fix.** Only `history` identifies a climatology. Values below a minimum of 0 cause a warning. An exact fit of pentads
with a 6-day step comes first.

**Cost and limits.** A part of [TK5](tk5-cdo-climatology.md) and of [TK8](tk8-wide-range-after-unpacking.md) is
open again. The finder also noted that a repeated `--append` to a dataset affected by TK2 is refused. That is intended:
its stored values are wrong, and the error names `--update`, which corrects them.

**Test.** `test_ingest_processed_sources.py -k "trailing or negative_values or half_a_year"`
