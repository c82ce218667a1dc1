# VY5: `t * gain + bias` lost its offset if `t` had no units

**Found by.** Independent tester (model), part `final commits`.

**Cause.** One known difference makes the result a difference, as it should for `anomaly * weight`.

**Fix.** The inference read all operands of unknown scale alike: all as temperatures, or all as differences. It now tries
every combination, and the result is a difference only if it is one in all of them.

**Test.** `test_converted_operands.py -k beside_a_bias`, and `ScaleTest` of `plan_test`
