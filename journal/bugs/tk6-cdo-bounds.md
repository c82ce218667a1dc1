# TK6: CDO's means were shorter than their periods

**Found by.** Independent tester (model), part `clients`.

**Symptom.** The duration-weighted annual sum of 1 per day was 353 after `monmean`, 273.75 after `daymean` and 334 after
`yearmean`.

**Cause.** For input without bounds, CDO writes the first and last input times as bounds.

**First attempt.** An attempt extended bounds that lacked at most 6 hours of a day, 1 day of a month or 31 days of a year.
It replaced exact bounds ([VK3](vk3-exact-cdo-bounds.md)) and gave appended steps more weight than stored ones
([VK4](vk4-mixed-bounds.md)), so it was reverted. The file does not state the step of CDO's input, and a refusal
would stop ordinary feeds.

**Fix.** Replaced by the [source profile](../design/source-profile.md): the dataset stores that its durations are ambiguous, and refuses duration weights until `--step-period` decides.

**Test.** `test_ingest_processed_sources.py -k "cdo_means"`
