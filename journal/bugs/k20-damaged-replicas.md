# K20: corrupt shards beside deleted ones were not always repaired

**Found by.** A CI run.

**How it showed.** `test_damaged_replicas_are_bypassed_and_repaired` timed out after 120 s.

**Cause.** When the disk probe noticed a deleted file before a read did, the check of the replicas restored the absent
files and started no scrub. Corrupt files that no query read then stayed.

**Fix.** A check that finds files of a complete group absent starts a scrub.

**Cost.** One scrub per loss of files.

**Test.** `test_lost_files_start_a_scrub_without_any_query` in `test_verified_replicas.py`.
