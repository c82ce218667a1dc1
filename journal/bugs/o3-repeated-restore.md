# O3: a repeated restore chose an older file

- **Found by:** independent tester (model), part `operations`.
- **Symptom:** After a rollback of etcd, the second run of one `catalog restore` command dropped an
  acknowledged append.
- **Cause:** Files were ranked by the publications in etcd, which the first run had deleted. Across restores,
  the later epoch always won.
- **Fix:** The first transaction saves those publications below `restore/`. Each restore records the state
  with which its epoch began, and the command chooses the latest file that lacks no write of another.
- **Cost:** About 1 KB of catalog per restore.
- **Test:** `tests/faults/test_backup_selection.py -k repeated_restore`
