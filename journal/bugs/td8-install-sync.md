# TD8: `install.sh` did not sync

- **Found by:** independent tester (model), part `operator's tools`.
- **Symptom:** A power loss after the installation could leave empty configuration files or no unit.
- **Cause:** The script returned with its files in the page cache.
- **Fix:** It syncs their file systems before it starts the unit, and again after enabling it.
- **Cost:** The time of two syncs.
- **Test:** `tests/test_operator_files.py -k install_script`
