"""An ingest continues with one failed node or disk."""

from pathlib import Path

import numpy as np
import pytest

from harness.cluster import start_cluster, wait_until
from harness.disk_faults import create_disk_faults, empty_directory
from harness.faults import get_node_status
from harness.replicas import count_replicas, flip_middle_byte, list_shards, wait_until_stored_twice
from harness.source_files import write_source_file

VALUES = np.random.default_rng(0).random((8, 30, 60), np.float32)
QUERY = {"dataset": "sst", "variables": ["sst"]}


@pytest.fixture(scope="module")
def faults():
    with create_disk_faults() as disk_faults:
        yield disk_faults


@pytest.fixture
def own_cluster(faults):
    with start_cluster(3, 1, environment=faults.environment) as cluster:
        cluster.run("generate", "first", "--days", 1, "--resolution", 4)
        yield cluster


@pytest.fixture
def ingest_arguments(tmp_path):
    lat, lon = np.arange(-87, 90, 6), np.arange(3, 360, 6)
    path = write_source_file(tmp_path / "sst.nc", {"sst": (VALUES, {})}, lat, lon, range(8))
    return ["ingest", "sst", path, "--segment-shape", "2,10,20"]


def assert_values_are_stored(cluster):
    np.testing.assert_array_equal(cluster.query(QUERY)["sst"], VALUES)


def test_a_disk_that_cannot_read_staged_shards_is_bypassed(own_cluster, faults, ingest_arguments):
    directory = Path(own_cluster.get_nodes("storage")[1]["data_dir"], "staging")

    with faults.inject_fault(directory, "unreadable"):
        own_cluster.run(*ingest_arguments)

    assert_values_are_stored(own_cluster)


def test_a_disk_with_an_unreadable_directory_is_bypassed(own_cluster, faults, tmp_path):
    lat, lon = np.arange(-87, 90, 6), np.arange(3, 360, 6)
    first_path, second_path = (
        write_source_file(tmp_path / f"{days[0]}.nc", {"sst": (VALUES[days], {})}, lat, lon, days)
        for days in (range(3), range(3, 8))
    )
    own_cluster.run("ingest", "sst", first_path, "--segment-shape", "2,10,20")
    uuid = own_cluster.run_json("dataset", "show", "sst")["uuid"]
    directory = Path(own_cluster.get_nodes("storage")[1]["data_dir"], "shards", uuid)

    with faults.inject_fault(directory, "unlistable"):
        own_cluster.run("ingest", "sst", second_path, "--append")

    assert_values_are_stored(own_cluster)


def test_a_disk_whose_syncs_stall_is_bypassed(own_cluster, faults, ingest_arguments):
    node = own_cluster.get_nodes("storage")[1]

    def is_disk_unwritable():
        return get_node_status(own_cluster, node)["storage"]["disks"][0]["state"] == "unwritable"

    with (
        faults.inject_fault(node["data_dir"], "blocked_syncs"),
        own_cluster.spawn(*ingest_arguments) as process,
    ):
        try:
            wait_until(is_disk_unwritable, "the disk is reported")
            assert process.wait(120) == 0
        finally:
            process.kill()

    assert_values_are_stored(own_cluster)


def test_a_long_series_is_ingested_on_disks_with_slow_syncs(own_cluster, faults, tmp_path):
    step_count = 100_000
    values = np.zeros((step_count, 2, 2), np.float32)
    days = np.arange(step_count) / 24
    path = write_source_file(tmp_path / "sst.nc", {"sst": (values, {})}, [0, 1], [0, 1], days)

    with faults.inject_fault(own_cluster.directory / "data", "slow_syncs", delay_seconds=0.1):
        own_cluster.run("ingest", "sst", path)

    assert own_cluster.run_json("dataset", "show", "sst")["version"] == 1


def test_a_returning_node_copies_the_uploads_of_an_open_ingest(own_cluster, ingest_arguments):
    nodes = own_cluster.get_nodes("storage")
    first_node, second_node, _ = nodes
    own_cluster.run(*ingest_arguments, "--part", "1/2")
    shards = set(count_replicas(nodes))
    own_cluster.kill_node(first_node)
    empty_directory(first_node["data_dir"])
    own_cluster.start()
    wait_until_stored_twice(nodes, shards)
    own_cluster.kill_node(second_node)

    own_cluster.run(*ingest_arguments, "--part", "2/2")

    assert_values_are_stored(own_cluster)


def test_a_repeated_ingest_replaces_a_corrupt_upload(own_cluster, ingest_arguments):
    nodes = own_cluster.get_nodes("storage")
    committed_shards = count_replicas(nodes).keys()
    own_cluster.run(*ingest_arguments, "--part", "1/2")
    shard = min(count_replicas(nodes).keys() - committed_shards)
    paths = [Path(node["data_dir"], shard) for node in nodes if shard in list_shards(node)]
    flip_middle_byte(paths[0])
    paths[1].unlink()

    wait_until(
        lambda: own_cluster.run(*ingest_arguments, check=False).returncode == 0,
        "a repetition succeeds",
        timeout_seconds=60,
    )

    assert_values_are_stored(own_cluster)


def test_a_node_fails_while_one_of_three_is_draining(ingest_arguments):
    with start_cluster(3, 1, settings={"repair_bytes_per_second": "20KiB"}) as cluster:
        cluster.run(
            "generate", "first", "--days", 400, "--resolution", 2, "--segment-shape", "4,30,30"
        )
        _, failed_node, draining_node = cluster.get_nodes("storage")
        cluster.run("cluster", "drain", draining_node["id"])
        cluster.kill_node(failed_node)

        cluster.run(*ingest_arguments)

        assert_values_are_stored(cluster)
