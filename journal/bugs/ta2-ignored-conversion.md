# TA2: a conversion that selected no variable was ignored

**Found by.** Independent tester (model), part `chains`.

**Symptom.** A later threshold compared kelvins, so annual frost days were wrong by up to 365.

**Cause, fix and test.** It was fixed together with [TA1](ta1-unconverted-operands.md), whose file has them.
