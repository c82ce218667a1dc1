# An annual mean joined July of a climatology, and a CSV series took 1e20 as a value

**Found by.** A review of named inputs (model).

**Symptom.** A step of a year or a season received the month or calendar day at its midpoint. A CSV series refused -999, but computed with the fill values of NetCDF. No release had either.

**Cause.** Phases were matched by midpoint, whatever the step's duration. The list of missing codes had only the small negative ones.

**Fix.** A step longer than 1.5 months, or seasons, is refused. So is one of several days if the climatology has the days on both sides of its midpoint; one of pentads lacks them, and still joins its own composites.
A magnitude of 1e20 or more in a CSV series is refused.

**Cost and limits.** An 8-day composite still takes the month of its midpoint, as in `anomaly`. Without bounds, steps of an irregular series or after `stride` have no known duration, and are accepted.

**Test.** `test_step_that_spans_several_phases_of_a_climatology_is_refused` and `test_ambiguous_series_file_is_refused` in `tests/query/test_named_inputs.py`
