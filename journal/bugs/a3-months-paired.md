# A3: `difference` paired each month with the next

**Found by.** Independent tester (model), part `analysis`.

**How it showed.** Monthly means labelled with the end of their bounds differed by one month from equal data labelled
with the start and without bounds. January means matched July means.

**Cause.** Equal labels matched if only one axis had bounds, and the period came from the distance between steps alone.

**Fix.** Seven places guessed the period of a step: `infer_step_unit`, `infer_step_spacing`, the nominal time of absent
steps, durations, the tolerance of `track`, the baseline check and the comparison of datasets. All now ask `Cadence`,
which reads the whole axis of the dataset. Equal labels match only if the label lies in its period, and other labels
only if both series have the same period. `marine_heatwave` numbers days by their midpoints, and needs no guess.

**Cost.** A dataset labelled at the end of its bounds no longer matches a copy of itself that lost them. Steps shorter
than a day still match by label, since those without bounds are usually instants.

**Test.** `tests/test_step_periods.py`: `test_end_label_does_not_match_next_period`,
`test_januaries_do_not_match_julys`.
