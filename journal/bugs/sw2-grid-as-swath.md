# SW2: grids were taken for swaths

**Found by.** An independent tester (model).

**Symptom.** A curvilinear or projected grid became a swath if it had a variable of dates per cell, such as the onset of melting. That variable became the time of the pixels, so values moved to
other days. Two files of a model became a swath if their unused subdomains differed, or if they were staggered. `regrid` then ignored the areas and counted the halo twice.
In a real swath, any dates per pixel took precedence over the times of the scan lines.

**Cause.** Any varying dates, and any one moved position, counted as evidence. The times were ranked by their dimensions first.

**Fix.** Dates are no evidence in a file with a projection, or beside a time axis unless their `standard_name` is `time`. Most sampled cells must have moved by more than their spacing, and
repeated positions are ignored. Among varying dates, the `standard_name` decides first.

**Cost and limits.** A swath without the usual attributes may need `--layout swath`, which the refusal of its second file names.

**Test.** `tests/swath/test_swath_detection.py`
