# VC6: the status succeeded beside a corrupt etcd member

**Found by.** Independent tester (model), part `catalog fixes`.

**Symptom.** `cluster status` exited with 0 although the member needed a restart.

**Cause, fix and test.** It was fixed together with [O6](o6-corrupt-member.md), whose file has them.
