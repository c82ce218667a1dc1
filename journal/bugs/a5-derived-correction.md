# A5 = E5: `convert_units` omitted 273.15 after a derived correction

**Found by.** Independent testers (models), parts `analysis` and `engine`.

**How it showed.** `sst - cool_skin`, with `cool_skin` derived from the wind speed, converted to 299.8 degC.

**Cause.** Every floating-point variable without units counted as an absolute temperature.

**Fix.** An operand of unknown kind is read both ways. If the result can be a temperature or a difference, the
conversion requires `difference`. Reading such a term as a correction was rejected: `sst - freezing_point`, with the
freezing point derived from salinity, has the same form and is a difference. The reproduction of E5 expects the value
without the parameter, so it now meets a refusal; that of A5 allows both.

**Cost.** These chains need `difference`.

**Test.** `tests/test_quantity_kinds.py::test_temperature_less_term_of_unknown_kind_needs_parameter`.
