# TK5: a CDO climatology was shifted by six months

**Found by.** Independent tester (model), part `clients`.

**Symptom.** `group_by: month` of `cdo ymonmean` over 30 years gave July's values for January.

**Cause.** CDO writes ordinary bounds from the first to the last January, whose midpoint is in July.

**Fix.** Such bounds are refused like `climatology` bounds: they span over a year, their midpoint is at least four
months from the season of the step, and the file holds one annual cycle or the bounds start and end with the same
calendar month.

**Cost and limits.** Trailing means over three, five or more odd years are refused too if a file has at most a year of
them. A file with one or two seasons or days of a climatology is not detected.

**Test.** `test_ingest_processed_sources.py -k "climatology"`
