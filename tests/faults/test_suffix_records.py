"""A half-full catalog shortens the records of extended versions, but keeps their files."""

from pathlib import Path

import numpy as np
import pytest

from harness.cluster import start_cluster, wait_until
from harness.etcd import call_etcd_member
from harness.replicas import count_replicas, wait_until_replicated, wait_until_stored_twice
from harness.source_files import write_source_file
from harness.testing.catalog_faults import empty_etcd, run_catalog_command
from harness.testing.retention import (
    SETTINGS,
    list_retired_versions,
    restart_with_short_retention,
    wait_for_collection,
)

# A page has 512 steps. The last segment of version 1 begins in page 1, and ends in page 2.
STEP_COUNTS = [1022, 1026, 1028, 1030]


@pytest.fixture
def cluster():
    with start_cluster(2, 1, memory="64MiB", settings=SETTINGS) as running_cluster:
        member = running_cluster.get_nodes("metadata")[0]
        for index in range(30):
            key = f"catalog/padding/{index}".encode()
            call_etcd_member(member, "kv/put", key=key, value=b"x" * 25_000)
        yield running_cluster


def ingest_version(cluster, version):
    days = np.arange([0, *STEP_COUNTS][version - 1], STEP_COUNTS[version - 1], dtype=np.float32)
    variables = {"x": (days.reshape(-1, 1, 1), {})}
    path = write_source_file(cluster.directory / f"{version}.nc", variables, [0], [0], days)
    options = ["--append"] if version > 1 else ["--segment-shape", "10,1,1"]
    cluster.run("ingest", "feed", path, *options)


def merge_tails(cluster):
    """Returns after all records are shortened, and each node has then collected garbage."""
    ingest_version(cluster, 3)
    ingest_version(cluster, 4)
    wait_until(
        lambda: max(list_retired_versions(cluster), default=0) <= 0, "no whole record exists"
    )
    wait_for_collection(cluster)


def test_backup_is_readable_after_a_merge_without_any_snapshot(cluster, tmp_path):
    nodes = cluster.get_nodes("storage")
    ingest_version(cluster, 1)
    ingest_version(cluster, 2)
    expected, shards = cluster.query({"dataset": "feed"}), set(count_replicas(nodes))
    run_catalog_command(cluster, "backup", tmp_path / "backup")

    merge_tails(cluster)

    assert shards <= set(count_replicas(nodes))
    assert cluster.query({"dataset": "feed", "version": 2}).equals(expected)
    assert len(cluster.run_json("dataset", "versions", "feed")["versions"]) == 1
    empty_etcd(cluster)
    for node in cluster.get_nodes("storage", "compute"):
        cluster.kill_node(node)
        Path(node["data_dir"], "catalog.snapshot").unlink()
    run_catalog_command(cluster, "restore", tmp_path / "backup", "--discard-newer-writes")
    cluster.start()
    assert cluster.query({"dataset": "feed"}).equals(expected)


def test_retained_tails_are_repaired_and_expire(cluster):
    nodes = cluster.get_nodes("storage")
    ingest_version(cluster, 1)
    ingest_version(cluster, 2)
    tails = {path for path in count_replicas(nodes) if path.name == "c.102.0.0.0"}
    assert len(tails) == 2
    merge_tails(cluster)

    cluster.kill_node(nodes[0])
    for path in Path(nodes[0]["data_dir"]).rglob("c.102.0.0.0"):
        path.unlink()
    cluster.start()
    wait_until_stored_twice(nodes, set(count_replicas(nodes)) | tails)
    wait_until_replicated(cluster)

    restart_with_short_retention(cluster)
    wait_until(
        lambda: sum(path.name == "c.102.0.0.0" for path in count_replicas(nodes)) == 1,
        "only the merged shard remains",
    )
    assert not list_retired_versions(cluster)
    for version, step_count in enumerate(STEP_COUNTS, 1):
        values = cluster.query({"dataset": "feed", "version": version})["x"].values.ravel()
        assert np.array_equal(values, np.arange(step_count))


def test_purge_ends_retained_tails(cluster):
    ingest_version(cluster, 1)
    ingest_version(cluster, 2)
    merge_tails(cluster)

    cluster.run("dataset", "delete", "feed", "--purge", "--yes")

    wait_until(lambda: not count_replicas(cluster.get_nodes("storage")), "no shard remains")
