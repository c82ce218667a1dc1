"""What nodes keep and free after a catalog restore."""

from pathlib import Path

import numpy as np
import pytest

import nearcut
from harness.cluster import start_cluster, wait_until
from harness.replicas import count_replicas, wait_until_stored_twice
from harness.source_files import write_random_series
from harness.testing.catalog_faults import empty_etcd
from harness.testing.scenarios.workload import APPENDED_QUERY


def restore_lost_catalog(cluster, backup_path, config):
    empty_etcd(cluster)
    cluster.run("catalog", "restore", backup_path, "--discard-newer-writes", *config)
    cluster.start()


def test_restore_of_an_old_backup_keeps_newer_files_and_refuses_their_cursors(sources, tmp_path):
    with start_cluster(2, 1, settings={"garbage_collection_interval_seconds": 1}) as cluster:
        nodes = cluster.get_nodes("storage")
        config = ["--config", nodes[0]["config_path"]]
        cluster.run("ingest", "appended", sources.appended_paths[0], "--segment-shape", "4,6,6")
        cluster.run("catalog", "backup", tmp_path / "backup", *config)
        old_shards = set(count_replicas(nodes))
        cluster.run("ingest", "appended", sources.appended_paths[1], "--append")
        cluster.run("ingest", "newer", sources.appended_paths[0])
        shards = set(count_replicas(nodes))
        with nearcut.connect(cluster.config_path) as client:
            first_buffer, *_ = client.query(APPENDED_QUERY).stream()

        restore_lost_catalog(cluster, tmp_path / "backup", config)

        wait_until(
            lambda: all("is suspended" in Path(node["log_path"]).read_text() for node in nodes),
            "each node has skipped a garbage collection",
        )
        assert count_replicas(nodes) == dict.fromkeys(shards, 2)
        cluster.run("ingest", "appended", sources.appended_paths[2], "--append")
        with (
            nearcut.connect(cluster.config_path) as client,
            pytest.raises(nearcut.FailedPreconditionError, match="another computation"),
        ):
            list(client.query(APPENDED_QUERY).stream(first_buffer.cursor))
        new_shards = set(count_replicas(nodes)) - shards
        cluster.run("catalog", "resume-gc", *config)
        unknown_paths = {str(shard.parents[1]) for shard in shards - old_shards}
        logs = [Path(node["log_path"]) for node in nodes]
        wait_until(
            lambda: all(
                f"keeping {path}" in log.read_text() for log in logs for path in unknown_paths
            ),
            "each node has reported the generations that the backup lacks",
        )
        assert count_replicas(nodes) == dict.fromkeys(shards | new_shards, 2)

        needed_paths = {str(shard.parents[1]) for shard in old_shards}
        cluster.run("catalog", "discard-files", *unknown_paths, *needed_paths, *config)
        wait_until_stored_twice(nodes, old_shards | new_shards)
        for path in unknown_paths:
            assert f"deletes {path}: an operator discarded it" in logs[0].read_text()


def test_old_backup_does_not_expire_a_version_that_was_restored_after_it(sources, tmp_path):
    with start_cluster(2, 1) as cluster:
        config = ["--config", cluster.get_nodes("storage")[0]["config_path"]]
        cluster.run("ingest", "appended", sources.appended_paths[0])
        expected = cluster.query(APPENDED_QUERY)
        cluster.run("dataset", "delete", "appended", "--yes")
        cluster.run("catalog", "backup", tmp_path / "backup", *config)
        cluster.run("dataset", "restore", "appended", "--version", 1)

        restore_lost_catalog(cluster, tmp_path / "backup", config)

        assert cluster.query({**APPENDED_QUERY, "version": "catalog-restore-1"}).equals(expected)
        cluster.run("dataset", "untag", "appended", "catalog-restore-1")


def test_old_backup_keeps_the_files_of_an_extended_version_that_was_restored(sources, tmp_path):
    with start_cluster(2, 1, settings={"garbage_collection_interval_seconds": 1}) as cluster:
        nodes = cluster.get_nodes("storage")
        config = ["--config", nodes[0]["config_path"]]
        # The append completes the second segment, and so supersedes a part of the first generation.
        cluster.run("ingest", "appended", *sources.appended_paths[:3], "--segment-shape", "2,6,6")
        expected = cluster.query(APPENDED_QUERY)
        cluster.run("ingest", "appended", sources.appended_paths[3], "--append")
        cluster.run("catalog", "backup", tmp_path / "old", *config)
        cluster.run("dataset", "restore", "appended", "--version", 1)
        cluster.run("ingest", "newer", sources.appended_paths[0])
        cluster.run("catalog", "backup", tmp_path / "current", *config)
        uuid = cluster.run_json("dataset", "show", "newer")["uuid"]

        empty_etcd(cluster)
        cluster.run("catalog", "restore", tmp_path / "old", "--discard-newer-writes", *config)
        cluster.stop()
        cluster.run(
            "cluster", "up", "--dir", cluster.directory, "--set", "version_retention_seconds=1"
        )
        cluster.run("catalog", "resume-gc", *config)
        report = f"keeping shards/{uuid}"
        wait_until(
            lambda: all(report in Path(node["log_path"]).read_text() for node in nodes),
            "each node has collected garbage twice",
        )
        restore_lost_catalog(cluster, tmp_path / "current", config)

        assert cluster.query(APPENDED_QUERY).equals(expected)


def test_part_names_the_others_after_a_restore_from_a_snapshot(tmp_path):
    paths = write_random_series(tmp_path, 1, np.arange(8), np.arange(8))
    command = ["ingest", "sst", *paths, "--segment-shape", "4,4,4", "--part"]
    with start_cluster(2, 1) as cluster:
        node = cluster.get_nodes("compute")[0]
        for part in ("1/3", "2/3"):
            cluster.run(*command, part)
        empty_etcd(cluster)
        snapshot_path = Path(node["data_dir"], "catalog.snapshot")
        cluster.run("catalog", "restore", snapshot_path, "--config", node["config_path"])
        cluster.start()

        result = cluster.run(*command, "3/3", check=False)

        assert result.returncode == 1 and "--part 1/3, 2/3" in result.stderr
        for part in ("1/3", "2/3"):
            cluster.run(*command, part)
        assert cluster.run_json("dataset", "show", "sst")["version"] == 1
