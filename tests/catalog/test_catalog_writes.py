"""Writes with a delay or misleading output, beside a blocked disk or a full or old catalog."""

import time

import numpy as np

from harness.disk_faults import create_disk_faults
from harness.gateway import list_gateway_clients
from harness.source_files import write_random_series, write_source_file
from harness.testing.catalog_faults import empty_etcd
from harness.testing.marks import expect_bug
from harness.testing.small_clusters import generate_dataset, start_small_cluster


@expect_bug("VB7: the first write saves the catalog", "monotonic() - start_time < 5")
def test_first_write_does_not_wait_for_the_disk_of_the_gateway():
    with (
        create_disk_faults() as faults,
        start_small_cluster(2, 1, environment=faults.environment) as cluster,
        faults.inject_fault(cluster.get_nodes("compute")[0]["data_dir"], "blocked_syncs"),
    ):
        start_time = time.monotonic()

        generate_dataset(cluster, "sst", 1, 10)

        assert time.monotonic() - start_time < 5


@expect_bug("VB8: a backup has outdated part states", "assert has_version or")
def test_last_part_commits_or_fails_after_a_restore_from_a_backup(tmp_path):
    paths = write_random_series(tmp_path, 1, np.arange(8), np.arange(8))
    command = ["ingest", "sst", *paths, "--segment-shape", "4,4,4", "--part"]
    with start_small_cluster(2, 1) as cluster:
        options = [tmp_path / "backup", "--config", cluster.get_nodes("compute")[0]["config_path"]]
        cluster.run(*command, "1/3")
        cluster.run("catalog", "backup", *options)
        cluster.run(*command, "2/3")
        empty_etcd(cluster)
        cluster.run("catalog", "restore", *options)
        cluster.start()

        result = cluster.run(*command, "3/3", check=False)

        has_version = cluster.run("dataset", "show", "sst", check=False).returncode == 0
        assert has_version or result.returncode != 0


@expect_bug("VB9: the hint ignores the catalog's limit", '"undoes that" not in')
def test_deletion_offers_only_a_restore_that_fits_into_the_catalog(tmp_path):
    with start_small_cluster(2, 1, memory="64MiB") as cluster:
        for value in (1, 2):
            variables = {f"v{index:0250}": (np.float32([value]), {}) for index in range(100)}
            cluster.run("ingest", "feed", write_source_file(tmp_path / "a.nc", variables, [0], [0]))
        gateway = list_gateway_clients(cluster)[0]
        for index in range(70):
            gateway.write_json("POST", "/v1/datasets/feed/restore", {"version": 1 + index % 2})
        version = cluster.run_json("dataset", "show", "feed")["version"]

        deletion = cluster.run("dataset", "delete", "feed", "--yes")
        restore = cluster.run("dataset", "restore", "feed", "--version", version, check=False)

        assert restore.returncode == 0 or "undoes that" not in deletion.stdout + deletion.stderr
