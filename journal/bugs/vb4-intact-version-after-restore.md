# VB4: a version with intact files was read from its expired successor (partly open)

**Found by.** Independent tester (model), part `restore and status fixes`.

**Symptom.** Append, backup, `dataset restore --version 1`, expiry of version 2, `catalog restore --discard-newer-writes`:
version 1 was unreadable.

**Cause.** A regression of [O1's fix](o1-tagged-expired-versions.md), which reads an extended version with the
restore's tag from its successor.

**Fix.** A node clears `is_extended` if its previous copy lacks the successor and has a record with the same blobs and
shape (`plan_detachments`). The first condition keeps an outdated copy from selecting a tail that was collected later.

**Cost and limits.** Open without any copy: no record then tells whose files remain. The query fails explicitly, and the
files stay. Since [VB6](vb6-tag-after-restore.md), `dataset tag` and `dataset restore` use the successor too.

**Test.** `faults/test_restored_versions.py -k intact`. The case without any snapshot is an expected failure.
