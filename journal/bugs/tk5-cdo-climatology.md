# TK5: a CDO climatology was shifted by six months

**Found by.** Independent tester (model), part `clients`.

**Symptom.** `group_by: month` of `cdo ymonmean` over 30 years gave July's values for January.

**Cause.** CDO writes ordinary bounds from the first to the last January, whose midpoint is in July.

**First fix.** Bounds are refused if they span over a year, their midpoint is at least four months from the season of the
step, and `history` names a multi-year statistic of CDO. A first attempt used the shape of the bounds instead of the
history. It missed split files ([VK5](vk5-split-climatology.md)) and refused trailing means
([VK10](vk10-refusals-and-pentads.md)).

**Fix.** Replaced by the [source profile](../design/source-profile.md): bounds of over a year whose midpoint is in another season are a question, whatever the history says.

**Test.** `test_ingest_processed_sources.py -k "climatology"`
