# VZ1: two separate masks after a conversion need `variables`

**Found by.** Independent tester (model), part `last fixes`.

**Symptom.** A conversion to degC before the masks `sst > 20` and `cloud < 0.5` is refused if `cloud` has no `units`.

**Cause.** Since the fix of VR1, `reads_converted_variable` in `check_omitted_operands` spans all later filters.

**Fix.** The planner traces the operands of each later filter through their lineage, and checks each filter by itself.

**Test.** `test_converted_operands.py -k separate_masks`, and `ConversionScopeTest` of `plan_test`
