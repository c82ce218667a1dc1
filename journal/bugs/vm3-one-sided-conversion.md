# VM3: `from` converted one of two datasets

**Found by.** Independent tester (model), part `memory and value fixes`.

**Symptom.** Two equal datasets without units had a bias of -273.15.

**Cause, fix and test.** It was fixed together with [VM1](vm1-converted-operands.md), whose file has them.
