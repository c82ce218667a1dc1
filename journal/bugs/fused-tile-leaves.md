# The last bits of a spatial reduction depended on placement

**Found by.** Reading the planner for what a key of the partial store must hold (model). No release has the bug.

**How it showed.** A `reduce_space` with equal weights after a fused regrid gave other bits than on the general path, if it was
not the merge stage.

**Cause.** The fused stages were copied before the tiling gave such a reducer one leaf per stored tile.

**Fix.** `set_merge_stage()` also sets the plans of the fused stages.

**Test.** `src/plan/fusion_test.cc`: `SpatialReducerThatIsNotTheMergeStageKeepsItsOrderOfSums`.
