"""`--replicas`, `dataset set-replicas`, and what `cluster status` says about them."""

import collections
import re

import numpy as np
import pytest
import xarray as xr

from harness.cluster import start_cluster, wait_until
from harness.replicas import get_replication, list_shards, wait_until_replicated
from harness.source_files import write_random_series

SETTINGS = {"garbage_collection_interval_seconds": 1}
SHAPE = "--segment-shape", "2,12,24"


@pytest.fixture
def cluster():
    with start_cluster(6, 2, settings=SETTINGS, arguments=["--racks", 3]) as cluster:
        yield cluster


def generate_dataset(cluster, name, *options, check=True):
    return cluster.run(
        "generate", name, "--days", 8, "--resolution", 5, *SHAPE, *options, check=check
    )


def query_dataset(cluster, name):
    return cluster.query({"dataset": name, "variables": ["sst"]})


def list_shard_racks(cluster, name):
    """Returns the racks of the copies of each shard. Node i is in rack i % 3."""
    uuid = cluster.run_json("dataset", "show", name)["uuid"]
    racks = collections.defaultdict(list)
    for index, node in enumerate(cluster.get_nodes("storage")):
        for shard in list_shards(node, uuid):
            racks[shard].append(index % 3)
    return racks


def has_replicas(cluster, name, count):
    racks = list_shard_racks(cluster, name).values()
    return racks and all(len(entry) == len(set(entry)) == count for entry in racks)


def test_count_changes_in_both_directions_and_only_for_its_dataset(cluster):
    generate_dataset(cluster, "changed")
    generate_dataset(cluster, "two")
    generate_dataset(cluster, "three", "--replicas", 3)
    assert has_replicas(cluster, "three", 3)
    expected, shards = (
        query_dataset(cluster, "changed"),
        list_shard_racks(cluster, "changed").keys(),
    )

    cluster.run("dataset", "set-replicas", "changed", 3, "--wait")
    assert has_replicas(cluster, "changed", 3)
    assert cluster.run_json("dataset", "show", "changed")["replica_count"] == 3

    cluster.run("dataset", "set-replicas", "changed", 2)
    xr.testing.assert_equal(query_dataset(cluster, "changed"), expected)
    wait_until(lambda: has_replicas(cluster, "changed", 2), "the third copies are deleted")
    assert list_shard_racks(cluster, "changed").keys() == shards
    assert has_replicas(cluster, "two", 2)
    assert has_replicas(cluster, "three", 3)


def test_appends_and_replacements_keep_the_count(cluster, tmp_path):
    first, second = write_random_series(tmp_path, 1, np.arange(24), np.arange(48), 2, 2)

    cluster.run("ingest", "kept", first, *SHAPE, "--replicas", 3)
    cluster.run("ingest", "kept", second, "--append")
    assert has_replicas(cluster, "kept", 3)
    cluster.run("ingest", "kept", first, second, *SHAPE)
    assert has_replicas(cluster, "kept", 3)

    for options in (["--replicas", 2], ["--replicas", 3, "--append"]):
        process = cluster.run("ingest", "kept", first, second, *options, check=False)
        assert "dataset set-replicas kept" in process.stderr


def test_ingest_cannot_lower_the_count_of_an_open_ingest(cluster, tmp_path):
    paths = write_random_series(tmp_path, 1, np.arange(24), np.arange(48), 2, 2)
    arguments = ["ingest", "sst", *paths, *SHAPE, "--replicas"]
    cluster.run(*arguments, 3, "--part", "1/2")

    process = cluster.run(*arguments, 2, "--part", "1/2", check=False)
    cluster.run(*arguments, 3, "--part", "2/2")

    assert has_replicas(cluster, "sst", 3)
    assert "dataset abort sst" in process.stderr


def test_continued_ingest_raises_a_count_that_was_lowered_meanwhile(cluster, tmp_path):
    paths = write_random_series(tmp_path, 1, np.arange(24), np.arange(48), 2, 2)
    cluster.run("ingest", "sst", paths[0], *SHAPE)
    arguments = ["ingest", "sst", *paths, *SHAPE, "--replicas", 3, "--part"]
    cluster.run(*arguments, "1/2")
    cluster.run("dataset", "set-replicas", "sst", 2)

    cluster.run(*arguments, "2/2")

    assert cluster.run_json("dataset", "show", "sst")["replica_count"] == 3
    assert has_replicas(cluster, "sst", 3)


def test_only_the_owner_changes_the_count(cluster, tmp_path, monkeypatch):
    generate_dataset(cluster, "owned", "--replicas", 3)
    cluster.run("user", "add", "other", "--roles", "read,ingest", "--output", tmp_path / "user")
    monkeypatch.setitem(cluster.environment, "NEARCUT_CONFIG", str(tmp_path / "user"))

    for name, count, message in [
        ("owned", 2, "only its owner or an administrator may change the replica count"),
        ("owned", 4, "replica_count=4 is neither 2 nor 3"),
        ("absent", 3, "unknown dataset 'absent'"),
    ]:
        assert message in cluster.run("dataset", "set-replicas", name, count, check=False).stderr


def test_status_says_which_failures_are_survived():
    with start_cluster(5, 1, arguments=["--racks", 5, "--metadata", 5]) as cluster:
        generate_dataset(cluster, "sst", "--replicas", 3)
        generate_dataset(cluster, "secret", "--replicas", 3)
        cluster.run("dataset", "restrict", "secret", "root")

        def wait_for_rows(*expected_rows):
            def has_rows():
                lines = cluster.run("cluster", "status", check=False).stdout.splitlines()
                return set(expected_rows) <= {re.sub(" {2,}", "|", line.strip()) for line in lines}

            wait_until(has_rows, f"the status has {expected_rows}")

        wait_for_rows(
            "sst, 1 not listed|3 replicas|any 2 nodes, or a rack and 1 node",
            "the other datasets|2 replicas|any 1 node, or a rack",
            "the catalog|5 etcd members, 5 witnesses|any 2 nodes",
        )
        cluster.kill_node(cluster.get_nodes("storage")[1])
        wait_for_rows(
            "sst, 1 not listed|3 replicas|any 1 node, or a rack",
            "the other datasets|2 replicas|no further failure",
            "the catalog|5 etcd members, 5 witnesses|any 1 node",
        )


def test_three_replicas_need_three_nodes_until_their_dataset_is_purged():
    with start_cluster(3, 1, settings=SETTINGS) as cluster:
        generate_dataset(cluster, "sst", "--replicas", 3)
        wait_until_replicated(cluster)
        process = cluster.run("cluster", "drain", "storage-0", check=False)
        assert "the 3 replicas of dataset 'sst' need 3 storage nodes" in process.stderr

        cluster.run("dataset", "delete", "sst", "--purge")
        wait_until(lambda: len(get_replication(cluster)["pools"]) == 1, "the pool is removed")
        cluster.run("cluster", "drain", "storage-0", "--wait")

        process = generate_dataset(cluster, "ice", "--replicas", 3, check=False)
        assert "the 3 replicas of dataset 'ice' need 3 storage nodes" in process.stderr
