# TK5: a CDO climatology was shifted by six months

**Found by.** Independent tester (model), part `clients`.

**Symptom.** `group_by: month` of `cdo ymonmean` over 30 years gave July's values for January.

**Cause.** CDO writes ordinary bounds from the first to the last January, whose midpoint is in July.

**Fix.** Bounds are refused if they span over a year, their midpoint is at least four months from the season of the
step, and `history` names a multi-year statistic of CDO. A first attempt used the shape of the bounds instead of the
history. It missed split files ([VK5](vk5-split-climatology.md)) and refused trailing means
([VK10](vk10-refusals-and-pentads.md)).

**Cost and limits.** Without that history, a climatology has the same metadata as trailing means. It stays shifted, with
a warning.

**Test.** `test_ingest_processed_sources.py -k "climatology"`
