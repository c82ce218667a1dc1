# A4: `min_valid_fraction` dropped complete months of 10-day products

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** With the days 1, 11 and 21, a complete December was missing, and an absent 1 February counted
against January.

**Cause.** An absent step was put ten days after the previous one, on the 31st.

**Fix.** `StepLattice` knows the intervals that the calendar defines: days, months, years, parts of months and parts of
years. An absent step has the position in its interval that the previous step has in its own.

**Cost.** Duration weights of such products change to the lengths of their parts.

**Test.** `tests/test_step_periods.py`: `test_parts_of_months_are_absent_in_their_own_month`.
