# VC2: a diverged etcd member stayed ready

**Found by.** Independent tester (model), part `catalog fixes`.

**Symptom.** Its revision stayed at 15, against 43 at the others, while the cluster was healthy.

**Cause, fix and test.** It was fixed together with [O6](o6-corrupt-member.md), whose file has them.
