# TK1: time bounds were decoded in the calendar of their coordinate

**Found by.** Independent tester (model), part `clients`.

**Symptom.** After xarray's `convert_calendar`, each month had the values of its neighbour.

**Cause.** The bounds' own `units` applied, but not their `calendar`, so they moved by the leap days since their epoch.

**Fix.** The bounds are decoded in their calendar, and keep their dates. The coordinate's calendar still applies if the
steps are then less than half as far from a start, midpoint or end, because a correction of `time:calendar` leaves that
of the bounds stale.

**Cost and limits.** Affected datasets must be ingested again.

**Test.** `test_ingest_processed_sources.py -k "own_calendar"`
