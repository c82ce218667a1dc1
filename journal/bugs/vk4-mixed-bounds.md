# VK4: an append mixed two conventions of bounds

**Found by.** Independent tester (model), part `source fixes`.

**Symptom.** After an upgrade, the duration-weighted mean of a `cdo daymean` feed was 5.714 instead of 5. A feed with
bounds in another calendar got a gap.

**Cause.** The fixes of [TK6](tk6-cdo-bounds.md) and [TK1](tk1-calendar-of-bounds.md) changed the bounds of new
steps only.

**Fix.** The fix of TK6 is reverted. An append is refused if a new step adjoins a stored one only when the calendar of
its bounds is ignored.

**Cost and limits.** Such a feed, whose stored bounds are wrong, stops until `--replace` corrects it or `--attribute
BOUNDS:calendar=` continues it. An append that leaves a gap is not checked.

**Test.** `test_ingest_processed_sources.py -k "appended_cdo or mix_calendars"`
