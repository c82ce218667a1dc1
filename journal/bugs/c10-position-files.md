# C10, C5, C19 and C23: position files were misread

**Found by.** Independent tester (model), part `clients`.

**Symptom.** `Time (GMT)` was ignored (C10). After a date with 00:00:00, the time column became a UTC offset (C5). A
final row with `Mean` in its last column became a position (C19). `03.03.20` was year 3 (C23).

**Cause.** Headings allowed only the suffix UTC, the two columns were joined as text, only the first field could be a
label, and the date parser accepts the short years of CF units.

**Fix.** Headings may have a UTC synonym and a format. If no position has a time of day, an ignored column whose heading
or value looks like one is an error. A date's own time must be midnight or equal the time column. Short years, and final
rows with a label in a later field, are errors with their line.

**Cost and limits.** Those ambiguous files are now refused.

**Test.** `test_query_files.py`
