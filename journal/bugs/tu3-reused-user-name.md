# TU3: a new user inherited the rights of a deleted one

**Found by.** Independent tester (model), part `upgrade`.

**Symptom.** A later user of the same name read a restricted dataset and purged it.

**Cause.** Access lists and owners hold names, which `user delete` left.

**Fix.** The deletion removes the name from each list, and gives the user's datasets to `root`, who also keeps a list
from becoming empty. Refusing the deletion was rejected, because the token would stay valid.

**Cost and limits.** One transaction per dataset. They follow the deletion, so that an outdated request changes nothing.
Repeating the command finishes an interrupted deletion, or one of an earlier release.

**Test.** `test_dataset_rights.py -k deleted_user`
