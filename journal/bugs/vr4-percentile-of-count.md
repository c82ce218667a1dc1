# VR4: a percentile of a count was converted

**Found by.** Independent tester (model), part `value and query fixes`.

**Symptom.** After a conversion to `%`, `ice_count_p50` was 400 instead of 4.

**Cause.** A percentile lost the standard name that identifies a count.

**Fix.** A percentile of a count keeps that standard name, as a mean or maximum does.

**Cost and limits.** Such results have one more attribute. An anomaly or difference of counts is no count, and is
converted like any output with the units `1`.

**Test.** `test_converted_operands.py -k percentile_of_count`
