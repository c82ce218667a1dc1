# VM4: a conversion to percent included salinity and angles

**Found by.** Independent tester (model), part `memory and value fixes`.

**Symptom.** Masks on those variables removed all cells.

**Cause, fix and test.** It was fixed together with [VM1](vm1-converted-operands.md), whose file has them.
