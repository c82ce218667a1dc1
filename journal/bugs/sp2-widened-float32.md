# SP2: a float64 file took the decimal rule from float32 steps

**Found by.** An independent tester (model), after the author's suspicion.

**Symptom.** `ice >= 0.95` kept a stored float32 0.95 until one float64 file was appended, and then dropped it.

**Cause.** The rule depended on the variable's type, which the append had widened.

**Fix.** A float64 variable with float32 sources gets the attribute `source_widened_type`, and keeps the rule.

**Limits.** As with several packings, the rule holds for all steps, so a float64 value between 0.95 and its float32 neighbour also
equals 0.95. A variable that 0.2.0 widened has no such attribute, and is compared in float64 as it was then.

**Test.** `test_source_profile.py -k float32_steps`
