# LQ1: the computation id did not cover the tilings

**Found by.** Independent tester (model), part `retention`, from reading.

**Symptom.** None was shown. Cursors, tasks and partials name tiles by their indices, so two tilings under one id would
give a wrong result without an error.

**Cause.** Within one build, the tilings follow only from the query, the dataset version and the filters' code. No setting,
node count or processor enters them, and merging tail shards keeps a version's segment boundaries. But they depend on memory
estimates, down to the sizes of structs, so a change that does not raise the kernel version could alter them, and a rolling
upgrade would then mix two.

**Fix.** The id includes the merge stage and the edges of both tilings. Nodes and cursors with others refuse each other.

**Cost and limits.** All computation ids change (kernel version 8).

**Test.** `PlannerTest.ComputationIdDependsOnBothTilings`
