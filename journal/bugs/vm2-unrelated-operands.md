# VM2: `from` converted unrelated operands

**Found by.** Independent tester (model), part `memory and value fixes`.

**Symptom.** `from: K` subtracted 273.15 from a wind speed.

**Cause, fix and test.** It was fixed together with [VM1](vm1-converted-operands.md), whose file has them.
