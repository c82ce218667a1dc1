# TA11: a trend was converted with the tropical year

**Found by.** Independent tester (model), part `chains`.

**Symptom.** 1 K per day in the calendar `360_day` became 0.9856 K day-1.

**Cause.** A trend is per calendar year, but UDUNITS reads `year` as 365.2422 days.

**Fix.** For a variable with `_trend` in its name, `convert_units` uses the calendar's year, unless the new units are in
years or months too.

**Cost and limits.** A `derive` under another name has the units that the query states.

**Test.** `test_quantity_kinds.py::test_trend_is_converted_with_year_of_calendar`
