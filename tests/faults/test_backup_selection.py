"""Neither a backup nor a restore drops a write that another copy of the catalog has."""

import os
import shutil
from pathlib import Path

import pytest

from harness.cluster import start_cluster, wait_until
from harness.etcd import call_etcd_member
from harness.replicas import list_shards
from harness.testing.catalog_faults import (
    assert_start_is_refused,
    empty_etcd,
    read_key,
    roll_back_etcd,
    run_catalog_command,
    save_etcd_disks,
)
from harness.testing.proxies import run_node_behind_proxy
from harness.testing.scenarios.workload import APPENDED_QUERY


def test_late_requests_of_a_restore_undo_no_later_write(tmp_path):
    with start_cluster(2, 1) as cluster:
        cluster.run("user", "add", "alice")
        run_catalog_command(cluster, "backup", tmp_path / "backup")
        for node in cluster.get_nodes("storage", "compute"):
            cluster.kill_node(node)
        member, transactions = cluster.get_nodes("metadata")[0], []

        def record_transaction(method, request):
            transactions.extend([request] if method == "kv/txn" else [])
            return 200, call_etcd_member(member, method, **request)

        command = ("catalog", "restore", tmp_path / "backup", "--replace")
        with run_node_behind_proxy(cluster, node, record_transaction, command=command) as process:
            assert process.wait() == 0, process.stderr.read()
        cluster.start()
        cluster.run("user", "revoke", "alice")
        keys = (b"catalog/users/alice", b"catalog/identity")
        expected = [read_key(cluster, key) for key in keys]

        assert transactions
        for request in transactions:
            call_etcd_member(member, "kv/txn", **request)
            assert [read_key(cluster, key) for key in keys] == expected


def test_old_backup_undoes_no_write_that_a_node_has(tmp_path):
    with start_cluster(2, 1) as cluster:
        run_catalog_command(cluster, "backup", tmp_path / "backup")
        cluster.run("user", "add", "alice")
        empty_etcd(cluster)
        wait_until(lambda: read_key(cluster, b"refusals/v1/nodes/storage-0"), "a node refuses etcd")

        result = run_catalog_command(cluster, "restore", tmp_path / "backup", check=False)
        assert result.returncode != 0 and "--discard-newer-writes" in result.stderr

        for node in cluster.get_nodes("storage", "compute"):
            cluster.kill_node(node)
        restore_arguments = ["restore", tmp_path / "backup", "--replace"]
        wait_until(
            lambda: run_catalog_command(cluster, *restore_arguments, check=False).returncode == 0,
            "the reports of the stopped nodes have expired",
        )
        with pytest.raises(RuntimeError, match="lacks writes of this node"):
            cluster.start()

        config_path = cluster.get_nodes("storage")[0]["config_path"]
        result = cluster.run("catalog", *restore_arguments, "--config", config_path)
        assert "catalog.snapshot" in result.stdout
        cluster.stop()
        cluster.start()
        assert "alice" in cluster.run("user", "list").stdout


def test_rolled_back_etcd_replaces_no_backup_and_wins_no_repeated_restore(tmp_path):
    with start_cluster(2, 1) as cluster:
        cluster.run("user", "add", "bob")
        save_etcd_disks(cluster)
        cluster.run("user", "add", "alice")
        run_catalog_command(cluster, "backup", tmp_path / "current")
        expected = (tmp_path / "current").read_bytes()
        cluster.stop()
        roll_back_etcd(cluster)
        assert_start_is_refused(cluster)
        for node in cluster.get_nodes("storage", "compute"):
            cluster.kill_node(node)
        for _ in range(100):
            call_etcd_member(cluster.get_nodes("metadata")[0], "kv/put", key=b"unrelated")

        def try_backup(name):
            result = run_catalog_command(cluster, "backup", tmp_path / name, check=False)
            return result.returncode == 0

        wait_until(lambda: try_backup("stale"), "the reports of the stopped nodes have expired")
        assert not try_backup("current")
        assert (tmp_path / "current").read_bytes() == expected
        for _ in range(2):
            paths = [tmp_path / "stale", tmp_path / "current"]
            result = run_catalog_command(cluster, "restore", *paths, "--replace")
            assert f"Restored '{paths[1]}'" in result.stdout


@pytest.mark.parametrize("options", [[], ["--discard-newer-writes"]])
def test_backup_outlasts_the_blobs_of_extended_versions_and_has_no_discards(
    sources, tmp_path, options
):
    with start_cluster(2, 1, settings={"version_retention_seconds": 5}) as cluster:

        def list_blob_ids():
            return {path.name for path in cluster.directory.glob("data/storage-*/blobs/*")}

        cluster.run("ingest", "appended", sources.appended_paths[0])
        expected, first_blob_ids = cluster.query(APPENDED_QUERY), list_blob_ids()
        run_catalog_command(cluster, "discard-files", "shards/discarded")
        cluster.run("ingest", "appended", sources.appended_paths[1], "--append")
        run_catalog_command(cluster, "backup", tmp_path / "backup")
        record = read_key(cluster, b"catalog/data/v1/datasets/appended")
        empty_etcd(cluster)
        [page_id] = [blob_id for blob_id in first_blob_ids if blob_id.encode() not in record]
        for path in cluster.directory.glob(f"data/*/blobs/{page_id}"):
            path.unlink()
        directory = Path(cluster.get_nodes("compute")[0]["data_dir"], "blobs")

        run_catalog_command(cluster, "restore", tmp_path / "backup", *options)
        cluster.stop()
        shutil.rmtree(directory)
        directory.mkdir()
        unknown_path = directory / ("0" * 64)
        unknown_path.touch()
        os.utime(unknown_path, (1, 1))
        cluster.start()

        key = b"catalog/data/v1/retired/appended/000000000001"
        wait_until(lambda: not read_key(cluster, key), "the record of version 1 expires")
        assert cluster.query({**APPENDED_QUERY, "version": 1}).equals(expected)
        wait_until(lambda: set(directory.iterdir()) - {unknown_path}, "the gateway mirrors blobs")
        assert unknown_path.exists()
        assert b"shards/discarded" not in (tmp_path / "backup").read_bytes()


def test_backup_that_lacks_an_expired_append_is_readable(sources, tmp_path):
    settings = {
        "version_retention_seconds": 1,
        "garbage_collection_interval_seconds": 1,
        "unreadable_timeout_seconds": 1,
    }
    with start_cluster(2, 1, settings=settings) as cluster:
        cluster.run("ingest", "appended", sources.appended_paths[0], "--segment-shape", "2,6,6")
        expected = cluster.query(APPENDED_QUERY)
        tail_directories = list(cluster.directory.glob("data/storage-*/shards/*/*/"))
        run_catalog_command(cluster, "backup", tmp_path / "backup")
        cluster.run("ingest", "appended", sources.appended_paths[1], "--append")
        wait_until(lambda: not any(map(Path.exists, tail_directories)), "the tails are collected")
        empty_etcd(cluster)

        run_catalog_command(cluster, "restore", tmp_path / "backup", "--discard-newer-writes")
        cluster.start()

        assert cluster.query(APPENDED_QUERY).equals(expected)


def test_backup_replaces_neither_a_symbolic_link_nor_a_special_file(tmp_path):
    link_path, target_path, fifo_path = (tmp_path / name for name in ("link", "target", "fifo"))
    link_path.symlink_to(target_path.name)
    os.mkfifo(fifo_path)
    with start_cluster(2, 1) as cluster:
        for name in ("alice", "bob"):
            cluster.run("user", "add", name)
            run_catalog_command(cluster, "backup", link_path)
            assert link_path.is_symlink() and f"users/{name}".encode() in target_path.read_bytes()

        assert (
            "regular file" in run_catalog_command(cluster, "backup", fifo_path, check=False).stderr
        )


def test_restore_keeps_a_write_from_before_the_first_publication(tmp_path):
    """Release 0.1.0 published nothing, like two storage nodes before their first request."""
    with start_cluster(2, 1) as cluster:
        run_catalog_command(cluster, "backup", tmp_path / "backup")
        assert b"lease/v1/publication" not in (tmp_path / "backup").read_bytes()
        member, node = cluster.get_nodes("metadata")[0], cluster.get_nodes("storage")[0]
        key, value = b"catalog/users/alice", b'{"format_version":1}'
        call_etcd_member(member, "kv/put", key=key, value=value)
        path = Path(node["data_dir"], "catalog.snapshot")
        wait_until(lambda: path.exists() and key in path.read_bytes(), "the node has the write")
        empty_etcd(cluster)

        cluster.run("catalog", "restore", tmp_path / "backup", "--config", node["config_path"])

        assert read_key(cluster, key) == value


@pytest.mark.parametrize("has_earlier_restore", [False, True])
def test_restore_undoes_no_move(tmp_path, has_earlier_restore):
    key = b"catalog/data/v1/placement/map"
    with start_cluster(3, 1, settings={"garbage_collection_interval_seconds": 1}) as cluster:
        cluster.run("generate", "sst", "--days", 4, "--resolution", 5, "--segment-shape", "1,18,18")
        run_catalog_command(cluster, "backup", tmp_path / "backup")
        if has_earlier_restore:
            empty_etcd(cluster)
            run_catalog_command(cluster, "restore", tmp_path / "backup")
            cluster.start()
            run_catalog_command(cluster, "resume-gc")
        drained_node, node, _ = cluster.get_nodes("storage")
        cluster.run("cluster", "drain", drained_node["id"], "--wait")
        wait_until(lambda: not list_shards(drained_node), "the moved shards are deleted")
        expected = read_key(cluster, key)
        empty_etcd(cluster)
        summary_key = b"refusals/v1/summaries/storage-1"
        wait_until(lambda: read_key(cluster, summary_key), "a node has reported its copy")

        result = run_catalog_command(cluster, "restore", tmp_path / "backup", check=False)
        assert "also give the file" in result.stderr

        cluster.run("catalog", "restore", tmp_path / "backup", "--config", node["config_path"])
        assert expected and read_key(cluster, key) == expected
