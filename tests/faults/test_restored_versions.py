"""A backup stays usable although files of its versions were collected after it."""

import contextlib
import os
from pathlib import Path

import numpy as np
import pytest

from harness.cluster import start_cluster, wait_until
from harness.replicas import count_replicas, get_replication, wait_until_replicated
from harness.source_files import write_source_file
from harness.testing.catalog_faults import empty_etcd, read_key, run_catalog_command, spawn_node
from harness.testing.marks import expect_bug
from harness.testing.retention import (
    SETTINGS,
    back_up_catalog,
    ingest_days,
    list_retired_versions,
    restart_with_short_retention,
    wait_for_collection,
)


@pytest.fixture
def cluster():
    with start_cluster(2, 1, settings=SETTINGS) as running_cluster:
        ingest_days(running_cluster, range(5), "--segment-shape", "4,1,1")
        yield running_cluster


def read_values(cluster, **query):
    return cluster.query({"dataset": "feed", **query})["x"].values.ravel().tolist()


def expire_versions(cluster, kept_versions=(), should_collect_blobs=True):
    """Has the effect of waiting for the retention. Nodes keep a blob that is only minutes old."""
    for path in cluster.directory.glob("data/*/blobs/*") if should_collect_blobs else []:
        os.utime(path, (1, 1))
    restart_with_short_retention(cluster)
    wait_until(lambda: list_retired_versions(cluster) == [*kept_versions], "the records expire")
    wait_for_collection(cluster)


def restore_with_stopped_nodes(cluster, name="backup", nodes_without_snapshot=()):
    empty_etcd(cluster)
    for node in cluster.get_nodes("storage", "compute"):
        cluster.kill_node(node)
    for node in nodes_without_snapshot:
        Path(node["data_dir"], "catalog.snapshot").unlink()
    run_catalog_command(cluster, "restore", cluster.directory / name, "--discard-newer-writes")


def restore_catalog(cluster, name="backup", nodes_without_snapshot=()):
    restore_with_stopped_nodes(cluster, name, nodes_without_snapshot)
    cluster.start()


def test_restored_version_is_read_from_merged_shards_and_can_be_extended(cluster):
    ingest_days(cluster, [5], "--append")
    back_up_catalog(cluster)
    ingest_days(cluster, range(6, 14), "--append")
    expire_versions(cluster)
    back_up_catalog(cluster, "current")

    # Only the gateway has the previous catalog.
    restore_catalog(cluster, nodes_without_snapshot=cluster.get_nodes("storage"))

    assert read_values(cluster) == [*range(6)]
    assert read_values(cluster, version=1) == [*range(5)]
    wait_until_replicated(cluster)
    run_catalog_command(cluster, "resume-gc")
    wait_for_collection(cluster)
    restore_catalog(cluster, "current")
    assert read_values(cluster) == [*range(14)]

    restore_catalog(cluster)
    ingest_days(cluster, range(6, 14), "--append", offset=100)
    cluster.stop()
    cluster.start()
    assert read_values(cluster) == [*range(6), *range(106, 114)]
    assert read_values(cluster, version=2) == [*range(6)]


def test_new_version_with_a_reused_number_keeps_its_values(cluster):
    back_up_catalog(cluster)
    for day in range(5, 8):
        ingest_days(cluster, [day], "--append")
    expire_versions(cluster)
    restore_catalog(cluster)
    ingest_days(cluster, [5], "--append", offset=100)

    cluster.stop()
    cluster.start()

    assert read_values(cluster) == [*range(5), 105]


def back_up_before_undone_merge(cluster):
    """Version 3 uses the tail of version 1 again, which version 2 has merged."""
    back_up_catalog(cluster)
    ingest_days(cluster, range(5, 8), "--append")
    cluster.run("dataset", "tag", "feed", "merged")
    cluster.run("dataset", "restore", "feed", "--version", 1)


@expect_bug(
    "O2: the prefix would end a tail of version 4", "and with it every segment, is unreadable"
)
def test_backup_that_lacks_an_undone_merge_is_readable(cluster):
    back_up_before_undone_merge(cluster)
    ingest_days(cluster, [5], "--append")
    expire_versions(cluster, kept_versions=[2])

    restore_catalog(cluster)

    assert read_values(cluster) == [*range(5)]


def test_restore_keeps_a_tail_that_only_the_discarded_catalog_needs(cluster):
    back_up_before_undone_merge(cluster)
    expire_versions(cluster, kept_versions=[2])
    shards = count_replicas(cluster.get_nodes("storage"))

    restore_catalog(cluster)
    run_catalog_command(cluster, "resume-gc")
    wait_for_collection(cluster)

    assert count_replicas(cluster.get_nodes("storage")) == shards
    assert read_values(cluster) == [*range(5)]


@pytest.mark.parametrize(("day", "option"), [(4, "--update"), (7, "--append")])
def test_version_that_expired_after_the_backup_degrades_no_group(cluster, day, option):
    """The blobs of the extended version outlast its tail shards."""
    ingest_days(cluster, range(min(day, 5), day + 1), option, offset=100)
    back_up_catalog(cluster)
    expire_versions(cluster, should_collect_blobs=option == "--update")

    restore_catalog(cluster)

    assert not list_retired_versions(cluster)
    wait_until_replicated(cluster)
    assert option == "--update" or read_values(cluster, version=1) == [*range(5)]


def restore_without_snapshots(cluster):
    restore_catalog(cluster, nodes_without_snapshot=cluster.get_nodes("storage", "compute"))


def back_up_before_expired_undo(cluster):
    """Version 3 keeps the files of version 1, whose successor expires."""
    ingest_days(cluster, range(5, 8), "--append")
    back_up_catalog(cluster)
    cluster.run("dataset", "restore", "feed", "--version", 1)
    expire_versions(cluster, should_collect_blobs=False)


def test_version_with_intact_files_is_readable_after_its_successor_expired(cluster):
    back_up_before_expired_undo(cluster)

    restore_catalog(cluster)

    assert read_values(cluster, version=1) == [*range(5)]
    cluster.run("dataset", "restore", "feed", "--version", 1)
    assert read_values(cluster) == [*range(5)]


@expect_bug("VB4: no copy of the catalog shows the expiry", "unreadable segment in dataset")
def test_version_with_intact_files_is_readable_without_any_snapshot(cluster):
    back_up_before_expired_undo(cluster)

    restore_without_snapshots(cluster)

    assert read_values(cluster, version=1) == [*range(5)]


@expect_bug("VZ7: the restore uses the expired successor", "unreadable segment in dataset")
def test_version_with_intact_files_can_be_restored_without_any_snapshot(cluster):
    back_up_before_expired_undo(cluster)
    restore_without_snapshots(cluster)

    cluster.run("dataset", "restore", "feed", "--version", 1)

    assert read_values(cluster) == [*range(5)]


def test_repeated_restore_uses_the_copy_from_before_the_first_one(cluster):
    back_up_catalog(cluster)
    ingest_days(cluster, range(5, 8), "--append")
    expire_versions(cluster)
    restore_with_stopped_nodes(cluster)
    run_catalog_command(cluster, "resume-gc")
    cluster.start()
    cluster.run("generate", "other", "--days", 1, "--resolution", 10)

    restore_catalog(cluster)

    assert read_values(cluster) == [*range(5)]


def test_older_copy_ends_no_file_of_the_latest_one(cluster):
    nodes = cluster.get_nodes("storage")
    replicas = count_replicas(nodes)
    back_up_catalog(cluster)
    # In the older copy, an append has merged the tail, and no node has collected its files.
    cluster.stop()
    settings = ["garbage_collection_interval_seconds=3600", "version_retention_seconds=1"]
    options = [text for setting in settings for text in ("--set", setting)]
    cluster.run("cluster", "up", "--dir", cluster.directory, *options)
    ingest_days(cluster, range(5, 8), "--append")
    wait_until(lambda: not list_retired_versions(cluster), "the record expires")
    restore_with_stopped_nodes(cluster)
    run_catalog_command(cluster, "resume-gc")
    cluster.start()
    cluster.run("generate", "other", "--days", 1, "--resolution", 10)
    assert not replicas - count_replicas(nodes)

    restore_catalog(cluster)
    run_catalog_command(cluster, "resume-gc")
    wait_for_collection(cluster)

    assert replicas and not replicas - count_replicas(nodes)


VB3 = expect_bug("VB3: later steps were corrected", "until the dataset is readable")


@pytest.mark.parametrize(
    ("days", "option", "is_corrected_later"),
    [
        ([5], "--append", False),
        ([4, 5], "--update", False),
        pytest.param([5], "--append", True, marks=[VB3, pytest.mark.opt_in]),
    ],
)
def test_restored_version_is_readable_while_a_holder_of_a_collected_blob_is_down(
    days, option, is_corrected_later
):
    settings = SETTINGS | {"repair_delay_seconds": 3}
    with start_cluster(3, 1, settings=settings) as cluster, contextlib.ExitStack() as cleanup:
        ingest_days(cluster, range(5), "--segment-shape", "4,1,1")
        blob_paths = list(cluster.directory.glob("data/storage-*/blobs/*"))
        ingest_days(cluster, days, option)
        back_up_catalog(cluster)
        ingest_days(cluster, range(6, 14), "--append")
        if is_corrected_later:
            ingest_days(cluster, [12], "--update", offset=100)
        expire_versions(cluster)
        down_id = next(path.parts[-3] for path in blob_paths if not path.exists())

        restore_with_stopped_nodes(cluster)
        for node in cluster.get_nodes("storage", "compute"):
            if node["id"] != down_id:
                spawn_node(cluster, node, cleanup)

        def is_readable():
            with contextlib.suppress(RuntimeError):
                return read_values(cluster) == [*range(6)]

        wait_until(is_readable, "the dataset is readable", 90)


def test_version_that_the_backup_extends_stays_readable_after_tags_and_restores(cluster):
    ingest_days(cluster, range(5, 8), "--append")
    back_up_catalog(cluster)
    expire_versions(cluster, should_collect_blobs=False)
    restore_without_snapshots(cluster)

    cluster.run("dataset", "tag", "feed", "draft", "--version", 1)
    assert read_values(cluster, version=1) == [*range(5)]
    cluster.run("dataset", "untag", "feed", "draft")
    assert read_values(cluster, version=1) == [*range(5)]
    cluster.run("dataset", "tag", "feed", "paper", "--version", 1)
    cluster.run("dataset", "restore", "feed", "--version", 1)
    assert read_values(cluster) == [*range(5)]

    ingest_days(cluster, [4], "--update", offset=100)
    run_catalog_command(cluster, "resume-gc")
    expire_versions(cluster, kept_versions=[1, 2], should_collect_blobs=False)
    assert read_values(cluster, version="paper") == [*range(5)]
    with pytest.raises(RuntimeError, match="tag 'paper' needs tag .* may expire at once"):
        cluster.run("dataset", "untag", "feed", "catalog-restore-1")
    expire_versions(cluster, kept_versions=[1, 2], should_collect_blobs=False)
    assert read_values(cluster, version="paper") == [*range(5)]


def test_version_that_the_backup_extends_is_readable_without_any_snapshot(cluster):
    ingest_days(cluster, range(5, 8), "--append")
    back_up_catalog(cluster)
    expire_versions(cluster, should_collect_blobs=False)

    restore_without_snapshots(cluster)

    assert read_values(cluster, version=1) == [*range(5)]


@expect_bug("O1: no copy of the catalog shows the expiry", '["state"] == "healthy"')
def test_expired_version_degrades_no_group_without_any_snapshot(cluster):
    ingest_days(cluster, [4], "--update", offset=100)
    back_up_catalog(cluster)
    expire_versions(cluster)

    restore_without_snapshots(cluster)

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: get_replication(cluster)["state"] == "healthy", "it is healthy", 3)
    assert get_replication(cluster)["state"] == "healthy"


@expect_bug("O2: no copy of the catalog shows the append", "unreadable segment in dataset")
def test_backup_that_lacks_an_expired_append_is_readable_without_any_snapshot(cluster):
    back_up_catalog(cluster)
    ingest_days(cluster, range(5, 8), "--append")
    expire_versions(cluster, should_collect_blobs=False)

    restore_without_snapshots(cluster)

    assert read_values(cluster) == [*range(5)]


def test_restored_removal_record_deletes_no_blob_of_a_later_write(cluster, tmp_path):
    def list_blob_paths():
        return set(cluster.directory.glob("data/storage-*/blobs/*"))

    variables = dict.fromkeys("xy", (np.ones((7, 1, 1), np.float32), {}))
    path = write_source_file(tmp_path / "a.nc", variables, [0], [0], range(5, 12))
    cluster.run("ingest", "feed", path, "--append", "--part", "1/2")
    aborted_paths = list_blob_paths()
    cluster.run("dataset", "abort", "feed")
    wait_for_collection(cluster)
    back_up_catalog(cluster)
    cluster.run("ingest", "feed", path, "--append")
    record = read_key(cluster, b"catalog/data/v1/datasets/feed")
    shared_paths = {path for path in aborted_paths if path.name.encode() in record}
    for path in shared_paths:
        os.utime(path, (1, 1))

    restore_catalog(cluster)
    run_catalog_command(cluster, "resume-gc")
    wait_for_collection(cluster)

    assert shared_paths and shared_paths <= list_blob_paths()


def test_restore_prefers_the_copy_of_its_node_after_an_expiry(cluster):
    cluster.run("dataset", "delete", "feed")
    back_up_catalog(cluster)
    restart_with_short_retention(cluster)
    wait_until(lambda: not count_replicas(cluster.get_nodes("storage")), "the version expires")
    empty_etcd(cluster)
    config_path = cluster.get_nodes("compute")[0]["config_path"]

    cluster.run("catalog", "restore", cluster.directory / "backup", "--config", config_path)

    assert not list_retired_versions(cluster)


@expect_bug("TM8: the backup registers the gateway again", "assert not read_key(")
def test_gateway_that_was_removed_after_the_backup_stays_removed():
    with start_cluster(2, 2, settings=SETTINGS) as cluster:
        kept, removed = cluster.get_nodes("compute")
        ingest_days(cluster, range(2))
        back_up_catalog(cluster)
        cluster.kill_node(removed)

        def is_removed():
            return cluster.run("cluster", "remove", removed["id"], check=False).returncode == 0

        wait_until(is_removed, "the gateway is removed")
        empty_etcd(cluster)

        arguments = ["restore", cluster.directory / "backup", "--config", kept["config_path"]]
        cluster.run("catalog", *arguments)

        assert read_key(cluster, f"catalog/members/records/{kept['id']}".encode())
        assert not read_key(cluster, f"catalog/members/records/{removed['id']}".encode())
