# R10: a restart forgot corrupt shards, and one flipped bit prevented it

**Found by.** An independent tester (model), part `replicas`.

**How it showed.** A rolling restart turned `degraded` into `healthy` without a good copy. A changed version digit in
one disk's `catalog.label` stopped the node.

**Cause.** The list of corrupt shards was only in memory. The label's checksum omits its version.

**Fix.** The file `corrupt-shards` keeps the first keys. The node examines them before its first report, and a corrupt
one starts a scrub. A label of an unknown version stops the node only if no disk has a readable one.

**Cost.** One new file in each data directory.

**Test.** `test_an_unrepairable_shard_is_still_reported_after_a_restart` in `test_verified_replicas.py`, and
`test_a_node_starts_with_a_flipped_version_bit_in_one_catalog_label` in `test_data_directories.py`.
