# TR6: some steps could not be updated

**Found by.** Independent tester (model), part `retention`.

**Symptom.** `--update` and a repeated `--append` failed for a step with another in the same second, or after the year
99999.

**Cause.** The comparison selected steps by a label whose period covered other steps, and the parser accepted five
digits of a year. OPeNDAP, baselines and the xarray backend used such labels too.

**Fix.** They all format six decimals (`format_time_bound`). A full date may have a year of up to eight digits.

**Cost and limits.** The xarray backend uses cftime, which ends near the year 290,000.

**Test.** `test_ingest_series.py::test_first_step_can_be_updated_and_read`
