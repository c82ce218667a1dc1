# VB6: after a restore without snapshots, a tag made a version unreadable

**Found by.** Independent tester (model), part `restore and status fixes`.

**Symptom.** `dataset tag` made a readable extended version unreadable, and `dataset restore` published an unreadable one.

**Cause.** Both used the version's own record, whose tail shards had been collected. Queries used its successor.

**Fix.** Queries and `dataset restore` use the successor as long as the record has the restore's tag
(`may_lack_tail_shards`). A further tag retains that successor. Turning the record into a prefix
[could lose its own files](vz7-untag-after-restore.md).

**Cost and limits.** The successor's later steps stay until `catalog-restore-N` is untagged. See also
[VB4](vb4-intact-version-after-restore.md).

**Test.** `faults/test_restored_versions.py -k stays`
