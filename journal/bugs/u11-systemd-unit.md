# U11: the unit needed every disk, and kept an exchanged one

- **Found by:** independent tester (model), part `suspects`.
- **Symptom:** One dead disk prevented the start. After a live exchange, the node stayed on the unmounted
  disk.
- **Cause:** `RequiresMountsFor=` fails with any mount. `ReadWritePaths=` bind-mounts each data directory, and
  an unmount does not propagate past such a mount.
- **Fix:** A node with several disks has `Wants=` and `After=` on the mount units. The writable paths are the
  top-level directories.
- **Cost:** The sandbox is wider, but file permissions still apply. `systemd-analyze verify` checks the unit;
  no test runs it under systemd.
- **Test:** `tests/test_operator_files.py -k unit_needs`
