"""Versions and attempts last as long as documented, whatever the wall clocks of the nodes say."""

import os
import struct
import subprocess
import time
from pathlib import Path

import pytest

from harness.cluster import start_cluster, wait_until
from harness.gateway import list_gateway_clients
from harness.replicas import get_replication
from harness.testing.ingest import assert_dataset_equals, make_source, write_netcdf

DAY_SECONDS = 86400
# The controller runs twice a second. A longer wait can only make a faulty expiry more certain.
CONTROLLER_WAIT_SECONDS = 2


@pytest.fixture(scope="module")
def skewed_cluster(tmp_path_factory):
    """Yields a cluster, and a function that offsets the wall clock of one node."""
    directory = tmp_path_factory.mktemp("clocks")
    library_path = directory / "clock_offset.so"
    source_path = Path(__file__).with_name("clock_offset.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)

    def set_clock_offset(node_id, seconds):
        (directory / node_id).touch()
        with (directory / node_id).open("r+b") as offset_file:
            offset_file.write(struct.pack("q", seconds))

    # The certificates must be valid for a node whose clock is behind.
    set_clock_offset("client", -60 * DAY_SECONDS)
    environment = {"LD_PRELOAD": str(library_path), "NEARCUT_CLOCK_DIRECTORY": str(directory)}
    environment["ASAN_OPTIONS"] = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    with start_cluster(compute_count=1, environment=environment) as cluster:
        set_clock_offset("client", 0)
        yield cluster, set_clock_offset


@pytest.mark.parametrize(("node_id", "offset_days"), [("storage-0", 8), ("compute-0", -8)])
def test_wrong_clock_ends_no_retention_and_no_attempt(
    skewed_cluster, dataset_name, tmp_path, node_id, offset_days
):
    cluster, set_clock_offset = skewed_cluster
    source = make_source([0, 1])
    path = write_netcdf(source, tmp_path / "source.nc")
    cluster.run("ingest", dataset_name, path)
    arguments = ["ingest", f"{dataset_name}_parts", path, "--segment-shape", "1,13,18", "--part"]
    cluster.run(*arguments, "1/2")

    set_clock_offset(node_id, offset_days * DAY_SECONDS)
    list_gateway_clients(cluster)[0].write_json("DELETE", f"/v1/datasets/{dataset_name}")
    time.sleep(CONTROLLER_WAIT_SECONDS)
    set_clock_offset(node_id, 0)

    cluster.run("dataset", "restore", dataset_name, "--version", 1)
    assert_dataset_equals(cluster, dataset_name, source)
    assert "committed version 1" in cluster.run(*arguments, "2/2").stderr


def test_finished_part_outlasts_the_replacement_of_nodes(skewed_cluster, dataset_name, tmp_path):
    """The gateway's clock makes the first part an hour old."""
    cluster, set_clock_offset = skewed_cluster
    source = make_source(range(400))
    path = write_netcdf(source, tmp_path / "source.nc")
    arguments = ["ingest", dataset_name, path, "--variables", "sst", "--segment-shape", "1,13,18"]
    set_clock_offset("compute-0", -3600)
    cluster.run(*arguments, "--part", "1/2")
    set_clock_offset("compute-0", 0)

    old_ids = [node["id"] for node in cluster.get_nodes("storage")]

    def are_nodes_complete():
        nodes = [node for node in get_replication(cluster)["nodes"] if node["id"] not in old_ids]
        return sum(node["state"] == "complete" and node["group_count"] > 0 for node in nodes) == 3

    cluster.run("cluster", "up", "--dir", cluster.directory, "--storage", 6)
    gateway = list_gateway_clients(cluster)[0]
    for node_id in old_ids:
        route = f"/v1/replication/draining/{node_id}"
        assert gateway.send_request("PUT", route, None, gateway.fetch_write_headers()).status < 300
    wait_until(are_nodes_complete, "the new nodes have their groups", timeout_seconds=120)
    time.sleep(CONTROLLER_WAIT_SECONDS)

    assert "committed version 1" in cluster.run(*arguments, "--part", "2/2").stderr
    assert_dataset_equals(cluster, dataset_name, source[["sst"]])


def test_late_tag_retains_the_versions_that_its_version_extends(tmp_path):
    settings = {"version_retention_seconds": 1, "discarded_retention_seconds": 1}
    sources = [make_source([day]) for day in range(4)]
    with start_cluster(compute_count=1, settings=settings) as cluster:

        def wait_for_records(expected):
            def list_records():
                versions = cluster.run_json("dataset", "versions", "sst")["versions"]
                return [version["version"] for version in versions]

            wait_until(lambda: list_records() == expected, f"the records are {expected}")

        for day, source in enumerate(sources):
            path = write_netcdf(source, tmp_path / f"{day}.nc")
            cluster.run("ingest", "sst", path, *(["--append"] if day else []))
        wait_for_records([4])
        cluster.run("dataset", "tag", "sst", "paper", "--version", 3)
        cluster.run("dataset", "remove-steps", "sst", "--time", "2020-01-04")
        wait_for_records([3, 5])

        for version in (1, 2, 3):
            assert_dataset_equals(cluster, "sst", *sources[:version], version=version)
